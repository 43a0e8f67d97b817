package world

import "container/heap"

// RecordSource overwrites record with the next one of an ordered stream. It returns the encoding, or nil at the end
// of the stream. Both are valid until the next call.
type RecordSource func(record *Record) (encoded []byte, err error)

// RecordVisitor receives a record and its encoding, which are valid only until it returns.
type RecordVisitor = func(record *Record, encoded []byte) error

// MergeRecords visits the records of all sources by step, then agent. It reads from each before the first visit.
func MergeRecords(sources []RecordSource, visit RecordVisitor) (err error) {
	var heads headQueue
	for _, source := range sources {
		head := &streamHead{readNext: source}
		head.encoded, err = source(&head.record)
		if err != nil {
			return err
		}
		if head.encoded != nil {
			heap.Push(&heads, head)
		}
	}
	for len(heads) > 0 {
		head := heads[0]
		if err := visit(&head.record, head.encoded); err != nil {
			return err
		}
		head.encoded, err = head.readNext(&head.record)
		if err != nil {
			return err
		}
		if head.encoded == nil {
			heap.Pop(&heads)
		} else {
			heap.Fix(&heads, 0)
		}
	}
	return nil
}

type streamHead struct {
	record   Record
	encoded  []byte
	readNext RecordSource
}

// headQueue is a heap.Interface.
type headQueue []*streamHead

func (queue *headQueue) Len() int      { return len(*queue) }
func (queue *headQueue) Swap(a, b int) { (*queue)[a], (*queue)[b] = (*queue)[b], (*queue)[a] }
func (queue *headQueue) Push(head any) { *queue = append(*queue, head.(*streamHead)) }

func (queue *headQueue) Less(a, b int) bool {
	return (*queue)[a].record.Compare((*queue)[b].record.AgentStep) < 0
}

func (queue *headQueue) Pop() any {
	last := (*queue)[len(*queue)-1]
	*queue = (*queue)[:len(*queue)-1]
	return last
}
