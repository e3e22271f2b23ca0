package front

import (
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// When a client has pipelined plain reads of one group, the first takes the rest along in its pipeline. Their messages
// stay unread until they have been answered, so any of them can still run the usual way.
//
// The first read's barrier covers later reads of its table. A read that follows one of another table would need a
// barrier of its own if its table were crossed. So it goes along only if it is not, and its answer counts only if the
// store's marks have not changed by the time that it arrives.

// clientPipeline is a read's pipeline with its followers.
type clientPipeline struct {
	s         *session
	at        *store.Store
	marks     *store.State // by which the followers were chosen
	followers []follower
	closed    bool // a Sync follows the last
	client    wire.Sink

	begun int  // followers whose answers have begun
	ended int  // and those whose answers have ended
	cut   bool // the remaining answers do not count
}

// follower is a client's Bind and Execute of the unnamed portal, with any Parse and Describe between.
// That of a read is the wire.Handler and the wire.Sink of its query.
type follower struct {
	portal
	of         *clientPipeline
	parsed     bool // its statement is the unnamed one, and came with it
	needsMarks bool
	end        int // of its messages, in the client's unread bytes
}

// FollowersOf returns nil if no read can go along with r.
func (s *session) FollowersOf(p *txn.Participant, r *state.Request) state.Followers {
	if s.Sequences.HasUnkept() { // its rows must wait for those draws
		return nil
	}
	c := &clientPipeline{s: s, at: p.Store, marks: p.Store.Last().State}
	if s.executor.ShowsOrder(c.marks, r.Statement) != nil { // its snapshot needs a check of its own
		return nil
	}
	unread, unnamed, mixed := wire.Fields{Rest: s.in.Unread()}, s.statements[""], false
	for {
		f, ok := s.readFollower(&unread, unnamed, strategy.PlainRead)
		if !ok || clock.MaySpellTime(f.statement.Plan, &f.query) || s.executor.ShowsOrder(c.marks, f.statement.Statement) != nil {
			break
		}
		table := f.statement.Reads[0]
		mixed = mixed || table != r.Reads[0]
		if table.Group != r.Reads[0].Group || mixed && xact.Crossed(c.marks, table.Qualified) {
			break
		}
		if f.parsed {
			unnamed = f.statement
		}
		f.needsMarks, f.end = mixed, s.in.Buffered()-len(unread.Rest)
		c.followers, c.closed = append(c.followers, f), len(unread.Rest) > 0 && unread.Rest[0] == 'S'
	}
	if len(c.followers) == 0 {
		return nil
	}
	return c
}

// readFollower takes the next execution, if that is whole and plain, and nothing about it is in doubt.
func (s *session) readFollower(unread *wire.Fields, unnamed *statement, plain func(*analyze.Plan) bool) (f follower, ok bool) {
	if len(unread.Rest) == 0 {
		return f, false
	}
	kind, body := unread.Message()
	if f.parsed = kind == 'P'; f.parsed {
		if unnamed = readParse(&body); body.Err() != nil || unnamed.name != "" || len(unnamed.text) >= longMessage || wire.NeedsConverting(unnamed.text, s.Env.Encoding) ||
			unnamed.analyze(s.Tx.View.Analyzer, s.Env.Path) != nil {
			return f, false
		}
		kind, body = unread.Message()
	}
	if kind != 'B' || len(body.CString()) > 0 {
		return f, false
	}
	st := unnamed
	if name := f.readArguments(&body, true); len(name) > 0 {
		st = s.statements[string(name)]
	}
	if body.Err() != nil || st == nil || f.parsed && st != unnamed || !plain(st.Plan) || !s.mayFollow(st) {
		return f, false
	}
	f.use(st)
	if st.name == "" {
		f.query.Reusable = s.reusable(st, false)
	}
	if kind, body = unread.Message(); kind == 'D' && string(body.Rest) == "P\x00" {
		f.describe = true
		kind, body = unread.Message()
	}
	name, maxRows := body.CString(), body.Uint(4)
	return f, kind == 'E' && body.Err() == nil && len(name) == 0 && (maxRows == 0 || strategy.ReturnsNothing(st.Plan))
}

func (s *session) mayFollow(st *statement) bool {
	return st.analyzer == s.Tx.View.Analyzer && slices.Equal(st.Path, s.Env.Path) &&
		s.standsAsDescribed(st)
}

func (c *clientPipeline) Tables() (read []*catalog.Relation) {
	for i := range c.followers {
		if table := c.followers[i].statement.Reads[0]; !slices.Contains(read, table) {
			read = append(read, table)
		}
	}
	return read
}

func (c *clientPipeline) Queue(conn *wire.Conn, client wire.Sink) {
	c.client = client
	for i := range c.followers {
		f := &c.followers[i]
		f.of = c
		conn.QueueRelay(&f.query, wire.Portal{Describe: f.describe, Tagged: true}, f)
	}
}

// Requests returns the followers.
func (c *clientPipeline) Requests() (followers []*state.Request) {
	for i := range c.followers {
		followers = append(followers, &state.Request{Statement: c.followers[i].statement.Statement, Query: c.followers[i].query})
	}
	return followers
}

func (f *follower) Message(kind byte, body []byte) error {
	c := f.of
	if c.begun == c.ended && !c.cut { // it is the first of its answer
		if f.needsMarks { // it has taken its snapshot by now
			g, err := c.at.AwaitBriefly(c.s.Tx.Context())
			c.cut = err != nil || g.State.Version != c.marks.Version
		}
		if !c.cut {
			c.begin()
		}
	}
	if c.cut {
		return nil
	}
	return c.client.Message(kind, body)
}

func (f *follower) Notice(n *pgconn.Notice) { f.of.client.Notice(n) }

func (f *follower) Take(wire.Result) { f.of.ended++ }

// begin answers the next follower's Parse and Bind.
func (c *clientPipeline) begin() {
	if c.followers[c.begun].parsed {
		c.s.Out.Message('1', nil)
	}
	c.s.Out.Message('2', nil)
	c.begun++
}

// Settle leaves the session as if the followers whose answers have begun had run one by one. The last ended with err.
func (c *clientPipeline) Settle(err error) bool {
	if c.begun == 0 {
		return false
	}
	s := c.s
	for i := range c.begun {
		f := &c.followers[i]
		if f.parsed {
			s.dropStatement("")
			s.statements[""] = f.statement
		}
		if i < c.begun-1 || err == nil {
			r := state.Request{Statement: f.statement.Statement, RanAt: s.Tx.Last}
			s.RecordStatement(&r, "")
			s.Tx.NoteLearnt(r.RanAt, r.Plan)
			f.statement.runs++
		}
	}
	last := &c.followers[c.begun-1]
	s.in.Skip(last.end)
	s.closePortal(&s.unnamed)
	s.unnamed, s.unnamed.describe, s.unnamed.tag = last.portal, false, state.SentTag
	return true
}

func (c *clientPipeline) EndsWithSync() bool { return c.closed }

func (c *clientPipeline) Failed(completed bool, err error) error {
	if between := completed && c.begun == c.ended; (between || c.cut) && c.begun < len(c.followers) {
		c.begin()
	}
	if c.cut && !txn.IsLost(err) { // the fault was in an answer that does not count, and has ended the transaction all the same
		return txn.ErrMarksChanged
	}
	return err
}
