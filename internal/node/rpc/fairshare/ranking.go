package fairshare

import "container/heap"

// rank is embedded in the members of a ranking.
type rank struct {
	key int64
	// position is the index in the ranking plus one, or zero outside it.
	position int
}

func (r *rank) getRank() *rank { return r }

// ranking is an indexed min-heap. Its first element has the lowest key.
type ranking[Member interface{ getRank() *rank }] []Member

// updateMember sets the key of member, and inserts, moves or removes it.
func (r *ranking[Member]) updateMember(member Member, key int64, isIncluded bool) {
	current := member.getRank()
	current.key = key
	switch {
	case isIncluded && current.position == 0:
		heap.Push(r, member)
	case isIncluded:
		heap.Fix(r, current.position-1)
	case current.position != 0:
		heap.Remove(r, current.position-1)
	}
}

func (r ranking[Member]) Len() int           { return len(r) }
func (r ranking[Member]) Less(i, j int) bool { return r[i].getRank().key < r[j].getRank().key }

func (r ranking[Member]) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].getRank().position, r[j].getRank().position = i+1, j+1
}

func (r *ranking[Member]) Push(member any) {
	*r = append(*r, member.(Member))
	member.(Member).getRank().position = len(*r)
}

func (r *ranking[Member]) Pop() any {
	var member Member
	lastIndex := len(*r) - 1
	member, (*r)[lastIndex] = (*r)[lastIndex], member
	*r, member.getRank().position = (*r)[:lastIndex], 0
	return member
}
