package router

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"cleave/internal/commit/barrier"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// participant is a transaction's share of one store.
type participant struct {
	store *store.Store
	conn  *pool.Conn
	progress

	wrote      []string // tables, or store.AllTables
	writer     bool     // it may have changed something
	drew       bool     // it may have moved a sequence
	locker     bool     // it holds locks that others rely on
	mustDecide bool     // it has done something that PREPARE TRANSACTION refuses

	ticket      *barrier.Ticket // nil if it needs a new barrier
	snapshotted bool            // its SERIALIZABLE transaction has taken its snapshot
	unwatched   bool            // and did so when no table was crossed, which is yet to be confirmed
	settings    changes
}

// progress is what a participant has done on its present connection.
type progress struct {
	begun     bool
	began     time.Time
	owed      []wire.Query // to run before its next statement
	stamp     uint64       // of the view whose epochs are in force there
	guarded   []int        // the groups for which it calls cleave.enter
	unguarded []int        // those of them for which the call is still to come
	ranAhead  int          // inserts that did not wait for the barrier

	roleWrites    string // what cleave.role_writes gave after its last DDL
	ranOpaque     bool   // it has run a statement whose tables are not all known
	toldTime      bool   // its stored code has the transaction's time
	ownsSequences bool   // its connection has no currval from another transaction
	noted         bool   // it may have one, and has noted it before its last draw
	readBack      bool   // the session has that connection's lastval
}

func (p *participant) lost() bool { return p.conn != nil && p.conn.Lost() != nil }

func (p *participant) cannotPrepare() bool {
	return p.mustDecide || p.begun && !p.store.Last().State.CanPrepare
}

func (p *participant) noteWrite(table string) {
	p.writer = true
	if !slices.Contains(p.wrote, table) {
		p.wrote = append(p.wrote, table)
	}
}

// connect gives the participant a connection to a primary whose lease runs.
func (s *session) connect(p *participant) error {
	if p.conn == nil {
		if err := s.borrow(p); err != nil {
			return err
		}
	}
	g, err := p.store.AwaitBriefly(s.ctx)
	if err != nil {
		return err
	}
	if g.Primary != p.conn.Primary {
		p.conn.Close()
	}
	if schema := s.schemaStamp(); p.conn.Schema != schema {
		p.conn.ForgetPrepared()
		p.conn.Schema = schema
	}
	return cmp.Or(p.conn.Lost(), s.translate(p.conn, p.store))
}

// translate makes a connection speak of types and tables by the first store's OIDs.
func (s *session) translate(conn *pool.Conn, at *store.Store) error {
	if at.Index == 0 {
		return nil
	}
	m, err := s.oids.Get(s.ctx, at, s.schemaStamp())
	if err == nil {
		conn.Translator = m
	}
	return err
}

func (s *session) borrow(p *participant) (err error) {
	if p.conn = s.pinned[p.store]; p.conn != nil {
		err = p.conn.Use(s.settings)
	} else {
		claim := pool.Starting
		if slices.ContainsFunc(s.tx.participants, func(other *participant) bool { return other.conn != nil }) {
			claim = pool.Joining
		} else if s.tx.alone {
			claim = pool.Alone
		}
		p.conn, err = s.pools.Get(s.ctx, p.store, s.login, s.settings, claim)
	}
	if err != nil {
		return err
	}
	s.noteHeld(p)
	if err := s.keepDefaults(p.conn); err != nil {
		return err
	}
	p.stamp = p.conn.Stamp
	if p.ticket != nil && !p.ticket.Covers(p.conn.Primary) {
		p.ticket = nil
		return s.passBarrier(p)
	}
	return nil
}

// queueEpochs tells the store which epochs and catalog the router believes in.
func (s *session) queueEpochs(p *participant) error {
	if p.stamp == s.view.Stamp {
		return nil
	}
	// SET, unlike set_config, takes no snapshot.
	p.conn.QueueProof()
	if s.tx.resetAll && p.begun {
		p.conn.QueueSilent(&pool.HideParameters)
	}
	p.conn.QueueSilent(&wire.Query{SQL: "SET cleave.epochs = '" + s.view.Epochs + "'", Once: true})
	p.conn.QueueSilent(&wire.Query{SQL: "SET cleave.catalog = " + strconv.FormatInt(s.view.Catalog.Version, 10), Once: true})
	if own := s.tx.keys.catalog; own != nil {
		p.conn.QueueSilent(&wire.Query{SQL: "SET LOCAL cleave.catalog = " + strconv.FormatInt(own.Version, 10), Once: true})
	}
	if !p.begun { // No rollback can undo this. It has a pipeline of its own, as what follows a Sync runs after an error too.
		if _, err := s.send(p, nil); err != nil {
			return err
		}
		p.conn.Stamp = s.view.Stamp
	}
	p.stamp = s.view.Stamp
	return nil
}

// open starts a pipeline with all that the participant must run before the transaction's next statement there.
func (s *session) open(p *participant) error {
	if err := s.connect(p); err != nil {
		return err
	}
	if p.conn.TxStatus == 'E' {
		return nil // only a rollback can follow
	}
	if err := s.queueEpochs(p); err != nil {
		return err
	}
	replays := len(p.owed) > 0 || !p.begun
	if !p.begun {
		p.begun, p.began = true, time.Now()
		p.conn.QueueSilent(&wire.Query{SQL: s.tx.begin})
		for _, l := range s.tx.log {
			if l.subscription == nil {
				p.conn.QueueSilent(&l.query)
			}
		}
	}
	for i := range p.owed {
		p.conn.QueueSilent(&p.owed[i])
	}
	p.owed = nil
	if replays && s.tx.resetAll {
		p.stamp = 0
		if err := s.queueEpochs(p); err != nil {
			return err
		}
	}
	s.queueTime(p)
	if s.tx.changedSettings {
		p.conn.Scope, p.conn.Encoding = s.env.scope, s.env.encoding
	}
	return nil
}

// send closes the participant's pipeline with a Sync, and receives its replies.
func (s *session) send(p *participant, sink wire.Sink) ([]wire.Result, error) {
	p.conn.QueueSync()
	return s.receive(p, sink)
}

func (s *session) receive(p *participant, sink wire.Sink) ([]wire.Result, error) {
	s.watch(p.conn)
	defer s.unwatch(p.conn)
	results, err := p.conn.Receive(sink, nil)
	s.keepAwake(p.conn)
	return results, err
}

// exec runs the router's own queries inside the transaction. Calls for different participants may run at the same time once
// the participants have connections.
func (s *session) exec(p *participant, queries ...wire.Query) (results []wire.Result, err error) {
	try := func() error {
		if err := s.open(p); err != nil {
			return err
		}
		for i := range queries {
			p.conn.Queue(&queries[i])
		}
		results, err = s.send(p, nil)
		s.noteKeys(results)
		return err
	}
	if p.begun || s.pinned[p.store] != nil {
		err = try()
		return results, err
	}
	err = s.withRetries(func() error {
		err := try()
		if isLost(err) {
			s.drop(p)
		}
		return err
	})
	return results, err
}

// aside lends a connection outside the transaction, for one pipeline that changes nothing.
func (s *session) aside(at *store.Store, use func(*pool.Conn) error) error {
	return s.withRetries(func() error {
		conn, err := s.pools.Get(s.ctx, at, s.login, s.settings, pool.Aside)
		if err != nil {
			return err
		}
		s.noteHeld(&participant{store: at, conn: conn})
		defer s.giveBack(conn)
		if err := s.translate(conn, at); err != nil {
			return err
		}
		if s.tx.begunAt(at) { // it could queue behind someone who waits for the transaction, and the store would see no cycle
			conn.QueueSilent(&wire.Query{SQL: `SELECT pg_catalog.set_config('lock_timeout', '100ms', true)`})
		}
		s.watch(conn)
		defer s.unwatch(conn)
		return use(conn)
	})
}

func (tx *txn) begunAt(at *store.Store) bool {
	return slices.ContainsFunc(tx.participants, func(p *participant) bool { return p.store == at && p.begun })
}

// execer is a participant as a wire.Execer. The session's interruptions reach it, in place of the caller's context.
type execer struct {
	s *session
	p *participant
}

func (e execer) Exec(_ context.Context, queries ...wire.Query) ([]wire.Result, error) {
	return e.s.exec(e.p, queries...)
}

// drop rolls a participant back and gives up its connection, so that it can begin again. What is noted of its use stays, since
// the work that it was noted for is about to be repeated.
func (s *session) drop(p *participant) {
	if p.conn != nil && p.conn.Lost() == nil && p.conn.TxStatus != 'I' {
		_, _ = p.conn.Exec(context.Background(), rollbackQuery) // a connection that fails this is closed
	}
	s.release(p)
	p.progress = progress{}
	if c := &s.tx.clock; c.from == p {
		c.from, c.own = nil, false
	}
}

func (s *session) release(p *participant) {
	if p.conn == nil {
		return
	}
	if s.tx.changedSettings {
		s.settle(p)
	}
	if !p.conn.Pinned() {
		s.giveBack(p.conn)
	}
	p.conn = nil
}
