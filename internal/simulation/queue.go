package simulation

import "time"

// task runs at a time. If it has a process, it is lost when that crashes and waits while it is paused.
type task struct {
	at       time.Duration
	sequence uint64
	process  *process
	run      func(*process)
}

func (t *task) isBefore(other *task) bool {
	return t.at < other.at || (t.at == other.at && t.sequence < other.sequence)
}

// taskQueue is a binary heap. Unlike container/heap it does not allocate for each task.
type taskQueue struct {
	tasks     []task
	pushCount uint64
}

// getNextTime requires a task. The miner of the external chain always has one queued.
func (q *taskQueue) getNextTime() time.Duration { return q.tasks[0].at }

func (q *taskQueue) pushTask(at time.Duration, p *process, run func(*process)) {
	q.pushCount++
	q.tasks = append(q.tasks, task{})
	q.siftUp(len(q.tasks)-1, task{at, q.pushCount, p, run})
}

func (q *taskQueue) popTask() task {
	first, lastIndex := q.tasks[0], len(q.tasks)-1
	index := 0
	for child := 1; child < lastIndex; child = 2*index + 1 {
		if child+1 < lastIndex && q.tasks[child+1].isBefore(&q.tasks[child]) {
			child++
		}
		q.tasks[index], index = q.tasks[child], child
	}
	q.siftUp(index, q.tasks[lastIndex])
	q.tasks = q.tasks[:lastIndex]
	return first
}

// siftUp stores inserted at the vacant index or above it.
func (q *taskQueue) siftUp(index int, inserted task) {
	for ; index > 0 && inserted.isBefore(&q.tasks[(index-1)/2]); index = (index - 1) / 2 {
		q.tasks[index] = q.tasks[(index-1)/2]
	}
	q.tasks[index] = inserted
}
