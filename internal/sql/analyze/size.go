package analyze

import (
	"context"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/room"
	"cleave/internal/pg/sqlstate"
)

// The parser ends the process if it cannot have the memory that it needs. So large texts share a fixed amount.
const (
	maxTokens = 2_000_000
	maxBytes  = 64 << 20

	parseTokenBytes = 300 // what a parse takes at its peak, for each token
	parseTextBytes  = 8   // and for each byte of the text
	treeTokenBytes  = 80  // what its tree keeps

	// SmallText is the length up to which a statement waits for no other.
	SmallText = 2 << 10

	// MaxKeptTokens bounds a statement whose tree may stay with its plan.
	MaxKeptTokens = 16 << 10

	slightWork = 2 << 20 // bytes for which no turn is needed

	// NoTurn is the length up to which no text takes more.
	NoTurn = slightWork / (parseTokenBytes + parseTextBytes)
)

func newRooms() room.Rooms {
	return room.Rooms{{UpTo: slightWork, Size: 32 << 20}, {UpTo: 24 << 20, Size: 96 << 20}, {Size: 256 << 20}}
}

// A share of parsing is held only while computing, so a wait for one always ends. But nothing interrupts that wait, since most callers
// cannot fail, and the tree outlives the share. So a client's statement first waits for one of turns, which has the same sizes.
var (
	parsing, turns = newRooms(), newRooms()
	activity       = make([]struct{ begun, ended atomic.Uint64 }, len(parsing))
)

// CountTokens counts those of a text.
func CountTokens(sql string) (n int) {
	for t := next(sql, 0); t.kind != endToken; t = next(sql, t.end) {
		n++
	}
	return n
}

// workOn returns the bytes that a parse takes, or refuses a text that is too large.
func workOn(sql string) (int64, error) {
	if len(sql) <= SmallText {
		return 0, nil
	}
	tokens := CountTokens(sql)
	if len(sql) > maxBytes || tokens > maxTokens {
		err := sqlstate.Errorf(sqlstate.TooLarge, "a router takes a query string of at most %d MiB and %d tokens", maxBytes>>20, maxTokens)
		err.Hint = "Split it, or send its values as parameters or by COPY."
		return 0, err
	}
	return int64(tokens*parseTokenBytes + len(sql)*parseTextBytes), nil
}

// makeRoom comes before a computation that takes some times as much as a parse. Until done, its caller must not call it again, nor wait.
func makeRoom(work, times int64) (done func()) {
	if work < slightWork/8 {
		return func() {}
	}
	i := parsing.Index(work)
	activity[i].begun.Add(1)
	share, _ := parsing[i].Take(context.Background(), work*times, nil)
	return func() {
		share.Release()
		activity[i].ended.Add(1)
	}
}

// AwaitTurn comes before any work on a client's text, and end after it. Busy is set for as long as the turn is awaited or held.
//
// A statement may go on to wait for a store, and so for one that wants a turn. It has no tree then, so its turn lapses once nothing of its size
// has been parsed or printed for a while. That is soon true if all who have turns are waiting, so there is no deadlock.
func AwaitTurn(ctx context.Context, sql string, busy *atomic.Bool) (end func(), _ error) {
	work, _ := workOn(sql) // the parser says so, if it is needed
	if work <= slightWork {
		return func() {}, nil
	}
	i := turns.Index(work)
	busy.Store(true)
	share, err := turns[i].Take(ctx, work, nil)
	var ended atomic.Bool
	end = sync.OnceFunc(func() {
		ended.Store(true)
		busy.Store(false)
		share.Release()
	})
	if err != nil {
		end()
		return nil, err
	}
	var lapse func()
	while, seen := 20*time.Millisecond+time.Duration(work), activity[i].ended.Load() // a walk of the tree takes about 1 ns for each byte
	lapse = func() {
		if ended.Load() || activity[i].begun.Load() == seen {
			end()
			return
		}
		seen = activity[i].ended.Load()
		time.AfterFunc(while, lapse)
	}
	time.AfterFunc(while, lapse)
	return end, nil
}

// Weight estimates the bytes that a plan comes to keep, with its memos. Those have the tree of a write, and seldom that of a read.
func (p *Plan) Weight() int {
	tokens := CountTokens(p.Shape)
	bytes := planBytes + len(p.Shape) + 16*tokens
	if len(p.Writes)+len(p.Locks) > 0 {
		bytes += treeTokenBytes * min(tokens, MaxKeptTokens)
	}
	return bytes
}

// planBytes is a guess at what the smallest takes.
const planBytes = 2 << 10

// Digest stands for the plan's shape where that is kept for longer than the plan.
func (p *Plan) Digest() string {
	if len(p.Shape) <= SmallText {
		return p.Shape
	}
	sum := sha256.Sum256([]byte(p.Shape))
	return string(sum[:])
}
