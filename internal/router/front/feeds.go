package front

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// A primary sends a commit to a logical reader before any standby has it. After a failover that reader would have events that never happened,
// and would skip those that have taken their place in the log. So a router passes on nothing until a later write has been replicated.

const (
	storeSetting  = "cleave.store"
	routedSetting = "cleave.routed" // see cleave.refuse_direct_reader

	feedChunk, feedChunks = 64 << 10, 128          // what is read ahead
	feedPace              = 100 * time.Millisecond // of confirmations in a stream that keeps up, since a reader may be sent each as an event
	feedTick              = 250 * time.Millisecond
)

// storeInName takes a store's name off the end of a database's, and makes an option of it. An older subscriber drops those of its CONNECTION.
func (s *session) storeInName(params map[string]string) {
	own := s.Cluster.Database
	if name, ok := strings.CutPrefix(params["database"], own+"@"); ok && !strings.ContainsAny(name, " \\") && name != "" {
		params["database"], params["options"] = own, params["options"]+" --"+storeSetting+"="+name
	}
}

// storeAsked returns the store that a client wants to be passed through to, if any, with the start-up parameters for that.
func (s *session) storeAsked(params map[string]string) (name string, passed map[string]string) {
	options, _ := assignments(params["options"]) // whoever takes them reports a mistake
	for _, option := range options {
		if setting, value, _ := strings.Cut(option, "="); strings.EqualFold(setting, storeSetting) {
			name = value
		}
	}
	if kind, asked := params["replication"]; asked && !isOff.MatchString(kind) {
		name = cmp.Or(name, s.Stores.First().Name)
	}
	if name != "" {
		passed = maps.Clone(params)
		passed[routedSetting] = "on"
	}
	return name, passed
}

// serveFeed joins the client to a store's primary, until either goes or the router stops.
func (s *session) serveFeed(name string, params map[string]string) error {
	if kind, asked := params["replication"]; asked && kind != "database" && !isOff.MatchString(kind) {
		return unsupported.Protocol.Errorf("a router takes only logical replication connections; for a physical copy, connect to a store")
	}
	at, err := s.Stores.Get(name)
	if err != nil {
		return sqlstate.Errorf(sqlstate.UndefinedObject, "%v", err)
	}
	at.Lend(1)
	defer at.Lend(-1)
	f := &feed{session: s}
	conn, err := f.dial(at, params)
	if err != nil && sqlstate.Of(err) == "" {
		return sqlstate.Errorf(sqlstate.CannotConnectNow, "store %s cannot be reached: %v", name, err)
	} else if err != nil {
		return err
	}
	s.Out.Encode(&pgproto3.AuthenticationOk{})
	for name, value := range conn.Params {
		s.Out.Encode(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	defer s.registerFeed(conn)()
	s.Out.Encode(&pgproto3.BackendKeyData{ProcessID: conn.PID, SecretKey: s.cancelKey})
	s.Out.Encode(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	from, to := conn.Hijack() //nolint:forbidigo // the replication protocol has no pipelines
	defer to.Close()
	if err := s.Out.Flush(); err != nil {
		return err
	}
	_ = s.client.SetDeadline(time.Time{})
	s.in.Limit = wire.MaxMessage
	ctx, end := context.WithCancel(s.taking)
	defer end()
	context.AfterFunc(ctx, func() { _ = s.client.Close() })
	f.uplink.to, f.application, f.encoding = to, conn.Params["application_name"], conn.Params["client_encoding"]
	contain.Go(func() { defer end(); f.ask(ctx) })
	if at.External { // whose settings can change at any time
		contain.Go(func() { defer end(); f.watchName(ctx, conn.PID) })
	}
	f.answer(ctx, readAhead(ctx, from))
	return io.EOF // no error of the router's can follow part of a message
}

// feed is a session that is passed through to one primary.
type feed struct {
	*session
	primary *store.Primary
	uplink  uplink
	ofSlots atomic.Bool // the client's last message may make, take or drop a slot

	application, encoding string
}

func (f *feed) dial(at *store.Store, params map[string]string) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(f.taking, startupTimeout)
	defer cancel()
	g, err := at.AwaitBriefly(ctx)
	if err != nil {
		return nil, err
	}
	var may bool
	if err := g.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_roles WHERE rolname = $1 AND (rolsuper OR rolreplication))`, f.Login.User).Scan(&may); err != nil {
		return nil, err
	} else if !may {
		return nil, sqlstate.Errorf(sqlstate.InsufficientPrivilege, "only a role with REPLICATION in store %s may be passed through to it", at.Name)
	}
	f.primary = g.Primary
	if err := f.confirm(ctx, true); err != nil { // a new primary may have yet to make its slots
		return nil, err
	}
	target := g.ConnConfig()
	if target.TLSConfig != nil { // so that a node judges it as a direct client
		target.TLSConfig.GetClientCertificate = nil
	}
	conn, err := wire.DialWith(ctx, &target.Config, f.Login, params)
	if err != nil {
		return nil, err
	}
	if err = f.checkName(ctx, conn.PID); err == nil && !at.External && at.Hosts() > 1 {
		_, err = g.Pool.Exec(ctx, `SELECT cleave.note_routed_reader($1)`, conn.PID)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// checkName refuses a reader that the store would take for a synchronous standby. A commit would wait for the reader, which gets nothing before a later commit.
func (f *feed) checkName(ctx context.Context, pid uint32) error {
	var named bool
	err := f.primary.Pool.QueryRow(ctx, `SELECT cleave.is_named_as_standby($1)`, pid).Scan(&named)
	if named {
		e := unsupported.Reader.Errorf("a reader that synchronous_standby_names lists cannot come through a router")
		e.Hint = "Give it another application_name, or connect it to the store itself."
		return e
	}
	return err
}

// watchName returns once checkName refuses the reader, which is told why when it connects again.
func (f *feed) watchName(ctx context.Context, pid uint32) {
	for sleep.For(ctx, feedTick) {
		if sqlstate.Of(f.checkName(ctx, pid)) == sqlstate.Unsupported {
			return
		}
	}
}

// confirm returns once all that the primary has said so far would outlast it, and its slots too if those are asked for.
func (f *feed) confirm(ctx context.Context, slots bool) error {
	if slots {
		return f.primary.KeepSlots(ctx)
	}
	return store.Sync(ctx, f.primary.Pool)
}

func (f *feed) ask(ctx context.Context) {
	for {
		kind, body, err := f.in.Next()
		if err == nil {
			body, err = f.keepingTables(ctx, kind, body)
		}
		if err != nil {
			return
		}
		f.ofSlots.Store(kind != 'd') // any but a reader's report of its position
		if f.uplink.send(kind, body) != nil {
			return
		}
	}
}

// deliver writes to the client. A reader answers a keepalive only after all that came before it, and what a router has read ahead would
// count against its wal_sender_timeout. So for as long as it keeps taking a backlog, the router repeats its last report.
func (f *feed) deliver(held []byte) error {
	for chunk := range slices.Chunk(held, feedChunk) {
		if _, err := f.client.Write(chunk); err != nil {
			return err
		}
		if len(held) > feedChunk {
			f.uplink.repeatReport()
		}
	}
	return nil
}

// uplink carries a reader's messages to its store.
type uplink struct {
	mu      sync.Mutex
	to      io.Writer
	message wire.Buffer
	report  []byte // its last standby status update, while it streams
	sent    time.Time
}

const reportSize = 34 // a letter, three positions, a time, and whether it asks for a reply

func (u *uplink) send(kind byte, body []byte) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case kind == 'Q' && bytes.HasPrefix(bytes.TrimSpace(body), []byte("START_REPLICATION")):
		u.report = append([]byte{'r'}, make([]byte, reportSize-1)...) // which confirms nothing
	case kind != 'd':
		u.report = nil
	case u.report != nil && len(body) == reportSize && body[0] == 'r':
		copy(u.report, body[:reportSize-1])
	}
	return u.write(kind, body)
}

// repeatReport does not wait for a message that is being sent, since the store may read no more until its answers are taken.
func (u *uplink) repeatReport() {
	if !u.mu.TryLock() {
		return
	}
	defer u.mu.Unlock()
	if u.report != nil && time.Since(u.sent) > feedTick {
		_ = u.write('d', u.report) // the stream ends too if this fails
	}
}

func (u *uplink) write(kind byte, body []byte) error {
	u.message, u.sent = u.message[:0], time.Now()
	u.message.Message(kind, body)
	_, err := u.to.Write(u.message)
	return err
}

func readAhead(ctx context.Context, from io.Reader) <-chan []byte {
	chunks := make(chan []byte, feedChunks)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, feedChunk); ; {
			n, err := from.Read(buffer)
			select {
			case chunks <- bytes.Clone(buffer[:n]):
			case <-ctx.Done():
				return
			}
			if err != nil {
				return
			}
		}
	}()
	return chunks
}

// answer leaves a keepalive for the next tick, since the write that confirms one brings another.
func (f *feed) answer(ctx context.Context, chunks <-chan []byte) {
	const keepalive, keepaliveSize = "d\x00\x00\x00\x16k", 23
	ticks := time.NewTicker(feedTick)
	defer ticks.Stop()
	var held []byte
	for open := true; open && ctx.Err() == nil; {
		var chunk []byte
		select {
		case chunk, open = <-chunks:
			if held = append(held, chunk...); len(chunk) == keepaliveSize && bytes.HasPrefix(chunk, []byte(keepalive)) {
				continue
			}
		case <-ticks.C:
			f.primary.Store.Want()
		}
		for range len(chunks) {
			held = append(held, <-chunks...)
		}
		if len(held) == 0 {
			continue
		}
		if f.confirm(ctx, f.ofSlots.Load()) != nil {
			return
		}
		if f.deliver(held) != nil {
			return
		}
		if held[0] == 'd' && len(held) < feedChunk/16 {
			sleep.For(ctx, feedPace)
		}
		held = nil
	}
}
