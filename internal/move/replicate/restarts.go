package replicate

import (
	"fmt"
	"time"
)

// A step that DDL interrupts starts again without an error. The operator is told once that has happened this often in a row, and has cost this much.
const (
	tellAfterRestarts = 3
	tellAfterLosing   = 3 * time.Second
)

// These stand among the tables' OIDs for the steps that are no table's copy.
const (
	ofRelay = iota
	ofVerification
)

// restarts counts how often a step has started again since it last ended.
type restarts struct {
	step string
	n    int
	lost time.Duration
}

// noteStep takes the outcome of one attempt at a table's step.
func (m *meter) noteStep(table uint32, step string, took time.Duration, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !passing(err) {
		delete(m.restarts, table)
		return
	}
	if m.restarts == nil {
		m.restarts = map[uint32]restarts{}
	}
	was := m.restarts[table]
	m.restarts[table] = restarts{step, was.n + 1, was.lost + took}
}

func (m *meter) restartsOf(table uint32) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.restarts[table].n
}

// describeRestarts needs mu.
func (m *meter) describeRestarts() string {
	var worst restarts
	for _, r := range m.restarts {
		if r.n >= tellAfterRestarts && r.lost >= max(tellAfterLosing, worst.lost) {
			worst = r
		}
	}
	if worst.n == 0 {
		return ""
	}
	return fmt.Sprintf("%s has started again %d times in %s, to give way to schema changes or locks", worst.step, worst.n, worst.lost.Round(time.Second))
}
