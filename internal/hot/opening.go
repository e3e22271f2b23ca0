package hot

import "sync"

// Opening is what the transactions that begin with one statement, or begin their writes with it, go on to do. It only guides guesses.
type Opening struct {
	Queues Share // to lock a hot row, in a moving group
	Strays Share // for a row that the statement has not named
	Blocks Share // it waits in a line with a connection
}

// Share is that of the recent transactions which have done something.
type Share struct {
	mu    sync.Mutex
	count int
	share float64
}

const shareMemory = 64 // transactions

// Note takes one more.
func (s *Share) Note(did bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.count = min(s.count+1, shareMemory)
	if s.share -= s.share / float64(s.count); did {
		s.share += 1 / float64(s.count)
	}
}

// Often says whether an eighth of them have.
func (s *Share) Often() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.share > 1.0/8
}
