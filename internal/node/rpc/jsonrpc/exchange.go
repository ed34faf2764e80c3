package jsonrpc

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"time"
)

// initialReadBytes holds an ordinary transaction.
const initialReadBytes = 1024

// receiveText reads one message. The lease grows with the bytes that have arrived, so a declared length reserves nothing.
// Of a message with over maxRequestValues it keeps only a prefix that exceeds them too.
func (m *message) receiveText(reader io.Reader) ([]byte, error) {
	text := make([]byte, 0, initialReadBytes)
	for {
		count, err := reader.Read(text[len(text):cap(text)])
		switch text = text[:len(text)+count]; {
		case len(text) > MaxRequestBytes:
			return nil, errRequestTooLarge
		case errors.Is(err, io.EOF):
			m.setTransferring(false)
			return text, nil
		case err != nil:
			return nil, err
		case len(text) == cap(text) && countValues(text) > maxRequestValues:
			defer m.setTransferring(false)
			return text, discardText(reader, MaxRequestBytes-len(text))
		case len(text) == cap(text):
			capacity := min(2*len(text), MaxRequestBytes+1)
			if !m.holdOrRefuse(capacity, capacity) {
				return nil, ErrOutOfMemory
			}
			m.setTransferring(true)
			text = append(make([]byte, 0, capacity), text...)
		}
	}
}

// discardText reads the remainder of a message, which may have maxBytes.
func discardText(reader io.Reader, maxBytes int) error {
	byteCount, err := io.Copy(io.Discard, io.LimitReader(reader, int64(maxBytes)+1))
	if byteCount > int64(maxBytes) {
		return errRequestTooLarge
	}
	return err
}

// admitMessage reads one message, and reserves the CPU time and the memory for decoding it and for refusing each of its
// calls. It runs in the goroutine that reads the connection, so a connection has one message without a reservation.
func (m *message) admitMessage(reader io.Reader) ([]byte, error) {
	text, err := m.receiveText(reader)
	if err != nil {
		return nil, err
	}
	leafCount := countValues(text)
	valueCount, copyCount, elementCount := leafCount+countContainers(text), decodingCopyCount, 0
	if leafCount > maxRequestValues { // decodeText does not parse it.
		valueCount, copyCount = 0, 1
	} else if isBatch(text) {
		elementCount = min(valueCount, MaxBatchLength)
	}
	cost := messageCost + callCost + time.Duration(valueCount)*valueCost + time.Duration(elementCount)*elementCost
	if m.server.throttle.ChargeTime(m.transportCtx, m.client, cost) != nil {
		return nil, cmp.Or(m.transportCtx.Err(), error(errOutOfCPUTime))
	}
	if !m.holdOrRefuse(copyCount*len(text)+valueCount*valueOverheadBytes+elementCount*elementOverheadBytes, len(text)) {
		return nil, ErrOutOfMemory
	}
	return text, nil
}

// answerText returns the reply to a result of admitMessage. It clears text, so that the caller does not keep it reachable.
func (m *message) answerText(text *[]byte) (net.Buffers, error) {
	decoded, err := m.decodeText(*text)
	if *text = nil; err != nil {
		return nil, err
	}
	return m.runCalls(decoded)
}

// decodeText returns an error if the message was refused before its ids were known.
func (m *message) decodeText(text []byte) (request, error) {
	if err := m.transportCtx.Err(); err != nil {
		return request{}, err
	}
	if countValues(text) > maxRequestValues {
		return newInvalidRequest(codeInvalidRequest, "request has more than the limit of %d values", maxRequestValues), nil
	}
	defer m.holdOrCancel(m.committedBytes - (decodingCopyCount-1)*len(text))
	if len(text) <= maxInlineDecodingBytes {
		return m.server.decodeRequest(text), nil
	}
	var decoded request
	err := m.server.workers.RunLongTask(m.ctx, m.client, func(context.Context) error {
		decoded = m.server.decodeRequest(text)
		return nil
	})
	return decoded, err
}

// chargeTime waits for the client's share of the CPU time. After a failure, every further call is refused.
func (m *message) chargeTime(cost time.Duration) error {
	if m.ctx.Err() == nil && m.server.throttle.ChargeTime(m.ctx, m.client, cost) != nil {
		m.cancel(errOutOfCPUTime)
	}
	return context.Cause(m.ctx)
}

// isOvertaken reports whether the call at index runs after its successor. ethers precedes each send with
// eth_blockNumber in one batch, and the send must not wait for the confirmation of that read.
func (r request) isOvertaken(index int) bool {
	hasName := func(index int, name string) bool {
		return index < len(r.calls) && r.calls[index].method != nil && r.calls[index].method.name == name
	}
	return hasName(index, "eth_blockNumber") && hasName(index+1, "eth_sendRawTransaction")
}

// runCalls runs the calls in order, apart from request.isOvertaken, and returns the parts of the reply.
// There are none if all calls are notifications. It fails if the connection is closed.
func (m *message) runCalls(decoded request) (reply net.Buffers, _ error) {
	separator, terminator := "", "}\n"
	if decoded.isBatch {
		separator, terminator = "[", "}]\n"
	}
	runAtIndex := func(index int) (member string, value []byte) {
		next := decoded.calls[index]
		if index > 0 { // admitMessage has charged the first call.
			next.err = cmp.Or(next.err, m.chargeTime(callCost))
		}
		if m.replyBytes > maxBatchReplyBytes {
			next.err = errResponseTooLarge
		}
		return m.runCall(next)
	}
	// These are the reply of the next call, if that has already run.
	var earlyMember string
	var earlyValue []byte
	for index, next := range decoded.calls {
		if err := m.transportCtx.Err(); err != nil {
			return nil, err
		}
		member, value := earlyMember, earlyValue
		if earlyMember = ""; member == "" {
			if decoded.isOvertaken(index) {
				earlyMember, earlyValue = runAtIndex(index + 1)
			}
			member, value = runAtIndex(index)
		}
		if next.id == nil {
			continue
		}
		prefix := slices.Concat([]byte(separator), []byte(`{"jsonrpc":"2.0","id":`), next.id, []byte(member))
		reply, separator = append(reply, prefix, value), "},"
		m.replyBytes += len(value)
		m.holdOrCancel(m.committedBytes + len(prefix) + len(value))
	}
	if reply == nil {
		return nil, nil
	}
	return append(reply, []byte(terminator)), nil
}

func (m *message) runCall(next call) (member string, value []byte) {
	const resultMember, errorMember = `,"result":`, `,"error":`
	err := cmp.Or(next.err, context.Cause(m.ctx))
	if err == nil {
		value, err = m.server.invokeMethod(m.ctx, next.method, next.arguments)
	}
	if member = resultMember; err != nil {
		member, value = errorMember, encodeError(err)
	}
	// A small value is never replaced, because it may report that a transaction was accepted.
	if len(value) > smallMessageBytes && ReserveResult(m.ctx, len(value)) != nil {
		return errorMember, encodeError(ErrOutOfMemory)
	}
	return member, value
}

func countBytes(parts net.Buffers) (byteCount int) {
	for _, part := range parts {
		byteCount += len(part)
	}
	return byteCount
}
