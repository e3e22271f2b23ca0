package front

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/notify"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// maxUndelivered is how many bytes of notifications may wait for a client that is in a transaction, or not reading.
// The sessions that wait for the same notification share one copy.
const maxUndelivered = 256 << 20

// mailbox is how other goroutines reach a session that is waiting for its client. It is a notify.Listener.
type mailbox struct {
	setDeadline func(time.Time) error // of the session's reads
	account     account               // as of its login

	lock    sync.Mutex
	idle    bool
	woken   bool
	pending []*pgconn.Notification
	size    int
	doubted []*store.Store
	fatal   error
}

func (m *mailbox) Notify(n *pgconn.Notification) {
	m.lock.Lock()
	defer m.lock.Unlock()
	if m.fatal != nil { // some may be missing by now, and a client resumes from the last that it has heard
		return
	}
	if m.size += len(n.Channel) + len(n.Payload) + 64; m.size > maxUndelivered {
		m.fatal = sqlstate.Errorf(sqlstate.TooLarge, "terminating connection because too many notifications are waiting for it")
	} else {
		m.pending = append(m.pending, n)
	}
	m.wake()
}

// drop forgets the notifications of channels that the session has left.
func (m *mailbox) drop(left state.Subscription) {
	m.lock.Lock()
	defer m.lock.Unlock()
	m.pending = slices.DeleteFunc(m.pending, func(n *pgconn.Notification) bool { return left.Covers(n.Channel) })
}

func (m *mailbox) Missed(at *store.Store) {
	m.end(sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because notifications from store %s may have been lost", at.Name))
}

func (m *mailbox) Doubt(at *store.Store) {
	m.lock.Lock()
	defer m.lock.Unlock()
	if !slices.Contains(m.doubted, at) {
		m.doubted = append(m.doubted, at)
	}
	m.wake()
}

// end closes the session as soon as it is outside a transaction.
func (m *mailbox) end(reason error) {
	m.lock.Lock()
	defer m.lock.Unlock()
	m.fatal = reason
	m.wake()
}

func (m *mailbox) wake() {
	if m.idle && !m.woken {
		m.woken = true
		_ = m.setDeadline(time.Now())
	}
}

// collect takes what has arrived. If nothing has, the session counts as idle until rouse.
func (m *mailbox) collect() (pending []*pgconn.Notification, doubted []*store.Store, _ error) {
	m.lock.Lock()
	defer m.lock.Unlock()
	pending, doubted = m.pending, m.doubted
	m.pending, m.doubted, m.size, m.idle = nil, nil, 0, len(pending)+len(doubted) == 0 && m.fatal == nil
	return pending, doubted, m.fatal
}

// rouse reports whether the session's read was cut short on purpose.
func (m *mailbox) rouse() (woken bool) {
	m.lock.Lock()
	defer m.lock.Unlock()
	if woken = m.woken; woken {
		_ = m.setDeadline(time.Time{})
	}
	m.idle, m.woken = false, false
	return woken
}

// awaitClient waits for a message between transactions, and meanwhile passes notifications on.
// As in PostgreSQL, those that were committed before the message go ahead of its answer.
func (s *session) awaitClient() error {
	for caughtUp := len(s.Channels) == 0; ; {
		pending, doubted, err := s.mail.collect()
		for _, at := range doubted {
			s.Warn(sqlstate.Warning, "store "+at.Name+" was out of reach; if a direct client has meanwhile sent its first notification, that is lost")
		}
		for _, n := range pending {
			channel, _ := wire.Encode(n.Channel, s.Env.Encoding) // the client named it
			payload, ok := wire.Encode(n.Payload, s.Env.Encoding)
			if !ok {
				return sqlstate.Errorf(sqlstate.UntranslatableCharacter, "a notification has a character with no equivalent in encoding %q", s.Env.Encoding)
			}
			s.Out.Encode(&pgproto3.NotificationResponse{PID: n.PID, Channel: channel, Payload: payload})
			if err := s.Out.FlushIfFull(); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		if len(pending)+len(doubted) > 0 {
			if err := s.Out.Flush(); err != nil {
				return err
			}
			continue
		}
		kind, _, err := s.in.Peek()
		switch woken := s.mail.rouse(); {
		case err == nil && !caughtUp && kind != 'X':
			s.Hub.CatchUp(s.Life)
			caughtUp = true
		case err == nil || !woken:
			return err
		}
	}
}

// stampNotifications comes between a commit and its acknowledgment, so that listeners can order it among other stores'.
func (s *session) stampNotifications() {
	for _, p := range s.Tx.Participants() {
		if *s.Tx.Notifies.Of(p) && p.Conn() != nil && len(s.Tx.View.Seeded) > 1 {
			_, _ = p.Conn().Exec(s.Life, notify.Stamp) // if the store is lost, so are its listeners
		}
	}
}

func (s *session) listen(r *state.Request) (string, error) {
	s.Tx.Log = append(s.Tx.Log, state.Logged{Subscription: &state.Subscription{Channel: r.Name, Listen: r.Kind == analyze.Listen}})
	if r.Kind == analyze.Listen {
		return "LISTEN", nil
	}
	return "UNLISTEN", nil
}

// listening has the session on the transaction's channels while it commits, so that it hears its own notifications.
func (s *session) listening(commit func() error) (err error) {
	had, err := len(s.Channels), s.sendHeldToCommit()
	if slices.ContainsFunc(s.Tx.Log, s.joinsOthers) { // or it would hear what is on its way to them
		s.Hub.CatchUp(s.Tx.Context())
	}
	for _, l := range s.Tx.Log {
		if sub := l.Subscription; sub != nil && sub.Listen && err == nil {
			err = s.listenOn(sub.Channel)
		}
	}
	if err == nil {
		err = s.ForetellNotifications(s.Tx.Participants()...)
	}
	if err == nil {
		release := s.ClaimNotifications(!s.Deferral.Any() && !s.Keys.HasPending(), s.Tx.Participants()...)
		err = commit()
		release()
	}
	for err != nil && len(s.Channels) > had {
		s.unlisten(s.Channels[had])
	}
	return err
}

func (s *session) joinsOthers(l state.Logged) bool {
	sub := l.Subscription
	return sub != nil && sub.Listen && s.Hub.Carries(sub.Channel) && !slices.Contains(s.Channels, sub.Channel)
}

func (s *session) listenOn(channel string) error {
	if slices.Contains(s.Channels, channel) {
		return nil
	}
	s.Channels = append(s.Channels, channel)
	ctx, cancel := context.WithTimeout(s.Life, store.HoldLimit)
	defer cancel()
	if s.Hub.Listen(ctx, channel, &s.mail) != nil {
		return sqlstate.Errorf(sqlstate.Retry, "the router cannot reach a store, and LISTEN cannot take effect")
	}
	return nil
}

// subscribe acts on a committed transaction's subscriptions, of which the last for each channel counts.
func (s *session) subscribe() {
	var subs []*state.Subscription
	for _, l := range s.Tx.Log {
		if l.Subscription != nil {
			subs = append(subs, l.Subscription)
		}
	}
	if subs == nil {
		return
	}
	wanted := map[string]bool{} // of the channels that it has named
	for _, sub := range subs {
		if wanted[sub.Channel] = sub.Listen; sub.Channel == "" {
			clear(wanted)
			for _, channel := range s.Channels {
				wanted[channel] = false
			}
		}
	}
	for channel, is := range wanted {
		if !is {
			s.unlisten(channel)
		}
	}
	for _, sub := range subs {
		if wanted[sub.Channel] && s.listenOn(sub.Channel) != nil { // dynamic SQL has asked for it
			s.mail.end(sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because the router cannot reach a store, and LISTEN cannot take effect"))
		}
	}
}

// unlisten takes the session off a channel, or off all if that is empty.
func (s *session) unlisten(channel string) {
	if s.Channels != nil {
		sub := state.Subscription{Channel: channel}
		s.Channels = slices.DeleteFunc(s.Channels, sub.Covers)
		s.Hub.Unlisten(channel, &s.mail)
		s.mail.drop(sub)
	}
}

func (s *session) unlistenAll() { s.unlisten("") }

// supplyChannels answers pg_listening_channels, since the router listens in place of the connection.
func (s *session) supplyChannels(r *state.Request) error {
	if !r.State.ListsChannels || len(s.Channels) == 0 || !state.RunsQuery(r) {
		return nil
	}
	err := s.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		for _, call := range analyze.Find[*pg.FuncCall](tree) {
			if _, name := analyze.SplitName(call.Funcname); name == "pg_listening_channels" && r.Kind != analyze.DDL {
				call.Funcname = []*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode(name)}
				for _, channel := range s.Channels {
					call.Args = append(call.Args, pg.MakeAConstStrNode(channel, 0))
				}
			}
		}
		return true, nil
	})
	if err == nil && r.State.ListsChannels {
		return unsupported.InFunction.Errorf("a router answers pg_listening_channels only in a query's own text")
	}
	return err
}
