package replica

import (
	"context"
	"sync"

	"outstep/internal/contexts"
)

// queue passes items to one consumer in batches. Producers never block.
type queue[T any] struct {
	// nonEmpty has a value whenever items may have been pushed since the last take.
	nonEmpty contexts.Signal

	mutex    sync.Mutex
	items    []T
	isClosed bool
}

func newQueue[T any]() *queue[T] {
	return &queue[T]{nonEmpty: contexts.NewSignal()}
}

// push reports false if the queue is closed.
func (q *queue[T]) push(items ...T) bool {
	if len(items) == 0 {
		return true
	}
	q.mutex.Lock()
	isOpen := !q.isClosed
	if isOpen {
		q.items = append(q.items, items...)
	}
	q.mutex.Unlock()
	q.nonEmpty.Notify()
	return isOpen
}

func (q *queue[T]) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}

// take removes all items. It reuses previous, the result of the previous call.
func (q *queue[T]) take(previous []T) []T {
	clear(previous)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = previous[:0]
	return items
}

// consume passes non-empty batches to handle until it fails or ctx ends.
func (q *queue[T]) consume(ctx context.Context, handle func([]T) error) error {
	var items []T
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.nonEmpty:
		}
		items = q.take(items)
		if len(items) > 0 {
			if err := handle(items); err != nil {
				return err
			}
		}
	}
}

// close refuses further items. Those already pushed can still be taken.
func (q *queue[T]) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
}
