package shape

import (
	"bytes"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
)

const (
	sureAfter = 3  // executions in a row that a Guess would have had right
	missCosts = 16 // further ones, after a guess that was of no use
)

// Known is a value that a transaction has already stored or been shown, in binary form.
type Known struct {
	OID   uint32
	Value []byte
}

// Guess learns where a statement's parameters come from, in transactions that have run the same statements before it. Each must be
// one of the transaction's Known values, or always the same.
type Guess struct {
	mu      sync.Mutex
	last    wire.Query
	sources [][]int // by parameter, the places among the Known that have always had its value, and perhaps constant
	right   int
}

const constant = -1

// Learn takes an execution, and the types of its parameters.
func (g *Guess) Learn(q *wire.Query, oids []uint32, known []Known) {
	g.mu.Lock()
	defer g.mu.Unlock()
	narrow := func() (all bool) {
		all = true
		for i := range g.sources {
			g.sources[i] = slices.DeleteFunc(g.sources[i], func(source int) bool {
				value, ok := g.param(i, source, oids, known)
				return !ok || !bytes.Equal(value, q.Params[i]) || (value == nil) != (q.Params[i] == nil)
			})
			all = all && len(g.sources[i]) > 0
		}
		return all
	}
	if g.last.SQL == q.SQL && len(g.sources) == len(q.Params) && slices.Equal(g.last.ParamFormats, q.ParamFormats) && narrow() {
		g.right = min(g.right+1, sureAfter+2*missCosts)
		return
	}
	g.last, g.sources, g.right = q.Clone(), make([][]int, len(q.Params)), 0
	for i := range g.sources {
		for source := len(known) - 1; source >= constant; source-- {
			g.sources[i] = append(g.sources[i], source)
		}
	}
	narrow()
}

func (g *Guess) param(i, source int, oids []uint32, known []Known) ([]byte, bool) {
	if source == constant {
		return g.last.Params[i], true
	}
	if source >= len(known) || i >= len(oids) {
		return nil, false
	}
	text, ok := Text(known[source].OID, known[source].Value)
	if !ok || g.last.ParamFormat(i) == pgtype.TextFormatCode {
		return append([]byte{}, text...), ok
	}
	return Binary(oids[i], text)
}

// Make returns the execution that is to come, unless recent ones have been otherwise than it would have guessed.
func (g *Guess) Make(oids []uint32, known []Known) (q wire.Query, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.right < sureAfter {
		return q, false
	}
	q = g.last
	q.Params = make([][]byte, len(g.sources))
	for i := range q.Params {
		if q.Params[i], ok = g.param(i, g.sources[i][0], oids, known); !ok {
			return q, false
		}
	}
	return q, true
}

// Wasted follows a guess that was of no use.
func (g *Guess) Wasted() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.right = max(g.right-missCosts, -missCosts)
}
