package txn

import (
	"cmp"
	"context"
	"slices"
	"time"

	"cleave/internal/commit/barrier"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Participant is a transaction's work in one store.
type Participant struct {
	Store *store.Store
	Effects
	Soiled bool       // its connection holds a session's lock of the router's own, and so can serve nobody else
	Rank   *xact.Rank // if a batch is to finish it, in the order of a hot row

	KeepsMark bool // as in xact.Participant

	BeforeCommit func() // is called last before its COMMIT is sent, if it is a voter and is not prepared

	Wiped bool   // see QueueWipe
	wipe  func() // follows that pipeline, if it has succeeded

	Outplanned bool  // its connection was released under a later catalog than unchecked
	LocksKnown bool  // and the session has kept any advisory lock that it had
	unchecked  int64 // see CheckSchemaAtEnd

	conn *pool.Conn
	progress
	final   finalWrites
	commit  wire.Result // of its last COMMIT
	refusal error       // of its commit, if it had no vote

	passage     *barrier.Passage // nil if it needs a new barrier
	missed      bool             // its store was down when the transaction took its snapshots
	apart       bool             // its snapshot is of another moment than the other stores'
	snapshotted bool             // its SERIALIZABLE transaction has taken its snapshot
	unwatched   bool             // and did so when no table was crossed, which is yet to be confirmed
	outrun      error            // why that has failed
}

// progress is what a participant has done on its present connection.
type progress struct {
	readOn *store.Primary // of the first connection that it has had in this try of a statement

	begun     bool
	reserved  bool // see Reserve
	nested    bool // it has been sent a savepoint of the client's
	imported  bool // its transaction has the snapshot of a shared cut, or will by its next pipeline
	importing bool // that pipeline has yet to be answered
	ordered   bool // see OrderSnapshot
	onCut     bool // its SERIALIZABLE transaction's snapshot is of one moment with the others that say so
	spare     bool // it has only taken a snapshot, in case that is needed, so its store's fate does not matter
	began     time.Time
	heard     heardOf      // see RenewRowTypes
	opened    int          // pipelines
	owed      []wire.Query // to run before its next statement
	stamp     uint64       // of the view whose epochs are in force there
	version   int64        // of the store's state, at its last pipeline
	guarded   []int        // the groups for which it calls cleave.enter
	unguarded []int        // those of them for which the call is still to come

	// These answers count while the connection's count of queries is still the one that goes with each.
	lastCheck             wire.Result
	ceilings              Ceilings
	checkedAt, ceilingsAt int
}

// Conn is nil until the participant is connected. Callers queue on it and note what they leave there, and the Tx sends.
func (p *Participant) Conn() *pool.Conn { return p.conn }

// Begun says whether it has a transaction open in its store.
func (p *Participant) Begun() bool { return p.begun }

// OnlyBegun says whether it has run nothing since the pipeline that opened its transaction.
func (p *Participant) OnlyBegun() bool { return p.opened <= 1 }

// Began returns when that was asked for, which is before any wait for a connection.
func (p *Participant) Began() time.Time { return p.began }

// Owe has a query go ahead of the participant's next statement.
func (p *Participant) Owe(q wire.Query) { p.owed = append(p.owed, q) }

// OweOnce is Owe for a query that need not run twice in a row, as ahead of a pipeline of like statements.
func (p *Participant) OweOnce(q wire.Query) {
	if !p.Owes(q) {
		p.Owe(q)
	}
}

// Owes says whether a query is still to be sent.
func (p *Participant) Owes(q wire.Query) bool { return slices.ContainsFunc(p.owed, q.Equal) }

// BarrierCovers says whether any barrier that it has passed counts on a primary.
func (p *Participant) BarrierCovers(at *store.Primary) bool {
	return p.passage == nil || p.passage.Covers(at)
}

// Lost says whether its connection has broken.
func (p *Participant) Lost() bool { return p.conn != nil && p.conn.Lost() != nil }

// CannotPrepare says whether it can commit only as the decider.
func (p *Participant) CannotPrepare() bool {
	return p.MustDecide || p.begun && !p.Store.Last().State.CanPrepare
}

// Connect gives the participant a connection to a primary whose lease runs.
func (tx *Tx) Connect(p *Participant) error {
	if t := tx.Trace.Load(); t != nil {
		defer t.Waited("connection", time.Now())
	}
	if p.conn == nil || p.reserved {
		tx.waitsAt.Store(p.Store)
		defer tx.waitsAt.Store(nil)
	}
	if p.conn == nil && tx.imports != nil {
		if err := tx.adopt(p); err != nil {
			return err
		}
	}
	if p.conn == nil {
		if err := tx.borrow(p); err != nil {
			return err
		}
	} else if p.reserved {
		if err := p.conn.Employ(tx.ctx, tx.poolClaim(), tx.Work().Group); err != nil {
			return err
		}
	}
	tx.Claim(p.conn)
	g, err := p.Store.AwaitBriefly(tx.ctx)
	if err != nil {
		return err
	}
	if g.Primary != p.conn.Primary {
		p.conn.Close()
	}
	tx.KnownSchema().Impose(p.conn)
	return cmp.Or(p.conn.Lost(), tx.translate(p.conn, p.Store))
}

// translate makes a connection speak of types and tables by the first store's OIDs.
func (tx *Tx) translate(conn *pool.Conn, at *store.Store) error {
	if at.Index == 0 || tx.Untranslated {
		return nil
	}
	m, err := tx.cluster.oids.Translator(tx.ctx, conn.Primary, tx.SchemaStamp())
	if err == nil {
		conn.Translator = m
	}
	return err
}

func (tx *Tx) poolClaim() pool.Claim {
	if tx.Connected() {
		return pool.Joining
	} else if tx.Alone {
		return pool.Alone
	}
	return pool.Starting
}

func (tx *Tx) borrow(p *Participant) (err error) {
	if p.conn, err = tx.session.Borrow(p.Store, tx.poolClaim()); p.conn != nil {
		tx.noteHeld(p.Store, p.conn)
	}
	if err != nil {
		return err
	}
	p.stamp = p.conn.Stamp
	if !p.BarrierCovers(p.conn.Primary) {
		p.passage = nil
		return tx.PassBarrier(p)
	}
	return nil
}

// Open starts a pipeline with all that the participant must run before the transaction's next statement there.
func (tx *Tx) Open(p *Participant) error {
	if p.missed {
		return errMissed(p.Store)
	}
	p.spare = false
	if !p.begun && !p.reserved {
		if tx.Begin == "" {
			tx.session.BeginImplicit()
		}
		p.began = time.Now()
	}
	if err := tx.Connect(p); err != nil {
		return err
	}
	if p.conn.TxStatus == 'E' {
		return nil // only a rollback can follow
	}
	if p.stamp == 0 && p.begun && p.queried && tx.ChangedSettings {
		p.HideToken()
	}
	if err := tx.queueEpochs(p); err != nil {
		return err
	}
	tx.queueReplan(p)
	p.opened++
	replays := len(p.owed) > 0 || !p.begun
	var snapshot []wire.Query
	if tx.imports != nil {
		var err error
		if snapshot, err = tx.importFor(p); err != nil {
			return err
		}
	}
	if p.reserved {
		tx.noteHeld(p.Store, p.conn)
	} else if !p.begun {
		p.conn.QueueSilent(&wire.Query{SQL: tx.Begin})
		p.heard = heardOf{tx.View, p.Store.Last()}
	}
	if tx.QueueOwed(p, snapshot); !p.begun {
		p.begun, p.reserved = true, false
		tx.session.CatchUp(p)
	}
	tx.QueueOwed(p, p.owed)
	p.owed = nil
	if replays && tx.ResetAll {
		p.stamp = 0
		if err := tx.queueEpochs(p); err != nil {
			return err
		}
	}
	if tx.Queried { // ahead of any savepoint of the router's own, which could undo it
		p.conn.QueuePreface()
	}
	tx.session.Opened(p)
	return nil
}

// Send closes the participant's pipeline with a Sync, and receives its replies.
func (tx *Tx) Send(p *Participant, sink wire.Sink) error {
	p.conn.QueueSync()
	return tx.Receive(p, sink)
}

// Receive is Send for a pipeline that the caller has closed.
func (tx *Tx) Receive(p *Participant, sink wire.Sink) error {
	if t := tx.Trace.Load(); t != nil {
		defer t.asked(p.Store, time.Now())
	}
	tx.watch(p.conn)
	defer tx.unwatch(p.conn)
	err := p.conn.Receive(sink)
	if tx.session.Answered(p.conn); p.conn.Misbound && !p.Lost() {
		err = tx.explainMisbound(p, err)
	}
	if p.importing {
		err = tx.noteImport(p, err)
	}
	return err
}

// Exec runs the router's own queries inside the transaction. Calls for different participants may run at the same time once
// the participants have connections.
func (tx *Tx) Exec(p *Participant, queries ...wire.Query) ([]wire.Result, error) {
	return tx.ExecAnd(p, queries, nil, func() {})
}

// ExecAnd is Exec with more steps at the pipeline's end, which may be relayed to a sink.
func (tx *Tx) ExecAnd(p *Participant, queries []wire.Query, sink wire.Sink, queueMore func()) (_ []wire.Result, err error) {
	var all wire.Results // of the last try
	try := func() error {
		if err := tx.Open(p); err != nil {
			return err
		}
		p.conn.QueueAll(queries, &all)
		queueMore()
		err := tx.Send(p, sink)
		tx.session.Executed(all)
		return err
	}
	if p.begun || tx.session.Pinned(p.Store) {
		err = try()
		return all.Distribute(queries), err
	}
	err = tx.WithRetries(func() error {
		err := try()
		if IsLost(err) {
			tx.Drop(p)
		}
		return err
	})
	return all.Distribute(queries), err
}

// Execer returns a participant as a wire.Execer. The transaction's interruptions reach it, in place of the caller's context.
func (tx *Tx) Execer(p *Participant) wire.Execer { return execer{tx, p} }

type execer struct {
	tx *Tx
	p  *Participant
}

func (e execer) Exec(_ context.Context, queries ...wire.Query) ([]wire.Result, error) {
	return e.tx.Exec(e.p, queries...)
}

// HideToken goes between code that may have run RESET and a query that has the token, which the store would then log.
func (p *Participant) HideToken() {
	p.conn.QueueProof()
	p.conn.QueueSilent(&pool.HideParameters)
}

// ForgetGuards follows a rollback to a savepoint, which may undo what the fence has set in the store.
func (p *Participant) ForgetGuards() { p.stamp, p.guarded = 0, nil }

// RollBackTo runs a participant's rollback to a savepoint, which may undo what the fence has set there.
func (tx *Tx) RollBackTo(p *Participant, command wire.Query) error {
	if p.spare {
		p.Owe(command)
	} else if _, err := tx.Exec(p, command); err != nil {
		p.conn.Close() // it no longer matches the others
		return err
	}
	p.ForgetGuards()
	return nil
}

// Drop rolls a participant back and gives up its connection, so that it can begin again.
func (tx *Tx) Drop(p *Participant) {
	if p.conn != nil && !p.reserved && p.conn.Lost() == nil && p.conn.TxStatus != 'I' {
		_, _ = p.conn.Exec(context.Background(), rollbackQuery) // a connection that fails this is closed
	}
	tx.Release(p)
	p.progress = progress{}
	tx.session.Dropped(p)
}

// Release gives up the connection of a participant that has no transaction open there.
func (tx *Tx) Release(p *Participant) {
	if p.conn == nil {
		return
	}
	if p.reserved {
		tx.endReserve(p)
		return
	}
	if p.notePrimary(); p.Soiled || p.importing { // which has not been sent
		p.conn.Close()
	}
	if tx.ChangedSchema {
		p.conn.ForgetPrepared()
	}
	if tx.ChangedSettings {
		tx.session.Settle(p)
	}
	if p.unchecked != 0 {
		tx.closeIfOutplanned(p)
	}
	if !p.conn.Pinned() {
		tx.GiveBack(p.conn)
	}
	p.conn = nil
}

// Aside lends a connection outside the transaction, for one pipeline that changes nothing.
func (tx *Tx) Aside(at *store.Store, login auth.Login, settings *pool.Settings, use func(*pool.Conn) error) error {
	return tx.WithRetries(func() error {
		conn, err := tx.cluster.pools.Get(tx.ctx, at, login, settings, pool.Aside)
		if err != nil {
			return err
		}
		tx.noteHeld(at, conn)
		defer tx.GiveBack(conn)
		if err := tx.translate(conn, at); err != nil {
			return err
		}
		if tx.BegunAt(at) { // it could queue behind someone who waits for the transaction, and the store would see no cycle
			conn.QueueSilent(&wire.Query{SQL: `SELECT pg_catalog.set_config('lock_timeout', '100ms', true)`})
		}
		tx.watch(conn)
		defer tx.unwatch(conn)
		return use(conn)
	})
}

// Outside lends a connection for one pipeline that may serve other sessions too, so no cancel request reaches it.
func (tx *Tx) Outside(at *store.Store, login auth.Login, settings *pool.Settings, use func(*pool.Conn) error) error {
	return tx.WithRetries(func() error {
		ctx, cancel := tx.outlasting(at)
		defer cancel()
		conn, err := tx.cluster.pools.Get(ctx, at, login, settings, pool.Aside)
		if err != nil {
			return err
		}
		defer conn.Release()
		tx.KnownSchema().Impose(conn)
		if err := tx.translate(conn, at); err != nil {
			return err
		}
		return use(conn)
	})
}
