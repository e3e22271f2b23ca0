package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/notify"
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
	fatal   error
}

func (m *mailbox) Notify(n *pgconn.Notification) {
	m.lock.Lock()
	defer m.lock.Unlock()
	if m.size += len(n.Channel) + len(n.Payload) + 64; m.size > maxUndelivered {
		m.fatal = sqlstate.Errorf(sqlstate.TooLarge, "terminating connection because too many notifications are waiting for it")
	} else {
		m.pending = append(m.pending, n)
	}
	m.wake()
}

// drop forgets the notifications of channels that the session has left.
func (m *mailbox) drop(left subscription) {
	m.lock.Lock()
	defer m.lock.Unlock()
	m.pending = slices.DeleteFunc(m.pending, func(n *pgconn.Notification) bool { return left.covers(n.Channel) })
}

func (m *mailbox) Missed(at *store.Store) {
	m.end(sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because notifications from store %s may have been lost", at.Name))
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
func (m *mailbox) collect() ([]*pgconn.Notification, error) {
	m.lock.Lock()
	defer m.lock.Unlock()
	pending := m.pending
	m.pending, m.size, m.idle = nil, 0, len(pending) == 0 && m.fatal == nil
	return pending, m.fatal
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
func (s *session) awaitClient() error {
	for {
		pending, err := s.mail.collect()
		for _, n := range pending {
			channel, _ := wire.Encode(n.Channel, s.env.encoding) // the client named it
			payload, ok := wire.Encode(n.Payload, s.env.encoding)
			if !ok {
				return sqlstate.Errorf(sqlstate.UntranslatableCharacter, "a notification has a character with no equivalent in encoding %q", s.env.encoding)
			}
			s.out.Encode(&pgproto3.NotificationResponse{PID: n.PID, Channel: channel, Payload: payload})
			if err := s.out.FlushIfFull(); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		if len(pending) > 0 {
			if err := s.out.Flush(); err != nil {
				return err
			}
			continue
		}
		if _, _, err := s.in.Peek(); !s.mail.rouse() || err == nil {
			return err
		}
	}
}

// stampNotifications comes between a commit and its acknowledgment, so that listeners can order it among other stores'.
func (s *session) stampNotifications() {
	for _, p := range s.tx.Participants() {
		if *s.tx.notifies.of(p) && p.Conn() != nil && len(s.tx.View.Seeded) > 1 {
			_, _ = p.Conn().Exec(s.life, notify.Stamp) // if the store is lost, so are its listeners
		}
	}
}

func (s *session) listen(r *request) (string, error) {
	s.tx.log = append(s.tx.log, logged{subscription: &subscription{r.Name, r.Kind == analyze.Listen}})
	if r.Kind == analyze.Listen {
		return "LISTEN", nil
	}
	return "UNLISTEN", nil
}

// listening has the session on the transaction's channels while it commits, so that it hears its own notifications.
func (s *session) listening(commit func() error) (err error) {
	had := len(s.channels)
	for _, l := range s.tx.log {
		if sub := l.subscription; sub != nil && sub.listen && err == nil {
			err = s.listenOn(sub.channel)
		}
	}
	if err == nil {
		release := s.claimNotifications(s.tx.Participants()...)
		err = commit()
		release()
	}
	for err != nil && len(s.channels) > had {
		s.unlisten(s.channels[had])
	}
	return err
}

func (s *session) listenOn(channel string) error {
	if slices.Contains(s.channels, channel) {
		return nil
	}
	s.channels = append(s.channels, channel)
	ctx, cancel := context.WithTimeout(s.life, store.HoldLimit)
	defer cancel()
	if s.hub.Listen(ctx, channel, &s.mail) != nil {
		return sqlstate.Errorf(sqlstate.Retry, "a store is down, and LISTEN cannot take effect")
	}
	return nil
}

// subscribe acts on a committed transaction's subscriptions, of which the last for each channel counts.
func (s *session) subscribe() {
	var wanted []string
	changed := false
	for _, l := range s.tx.log {
		sub := l.subscription
		if sub == nil {
			continue
		}
		if !changed {
			wanted, changed = slices.Clone(s.channels), true
		}
		if wanted = slices.DeleteFunc(wanted, sub.covers); sub.listen {
			wanted = append(wanted, sub.channel)
		}
	}
	if !changed {
		return
	}
	for _, channel := range slices.Clone(s.channels) {
		if !slices.Contains(wanted, channel) {
			s.unlisten(channel)
		}
	}
	for _, channel := range wanted {
		if s.listenOn(channel) != nil { // dynamic SQL has asked for it
			s.mail.end(sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because a store is down, and LISTEN cannot take effect"))
		}
	}
}

// unlisten takes the session off a channel, or off all if that is empty.
func (s *session) unlisten(channel string) {
	if s.channels != nil {
		sub := subscription{channel: channel}
		s.channels = slices.DeleteFunc(s.channels, sub.covers)
		s.hub.Unlisten(channel, &s.mail)
		s.mail.drop(sub)
	}
}

func (s *session) unlistenAll() { s.unlisten("") }

// supplyChannels answers pg_listening_channels, since the router listens in place of the connection.
func (s *session) supplyChannels(r *request) error {
	if !r.State.ListsChannels || len(s.channels) == 0 || !runsQuery(r) {
		return nil
	}
	err := s.rewriteTree(r, func(tree *pg.Node) (bool, error) {
		for _, call := range analyze.Find[*pg.FuncCall](tree) {
			if _, name := analyze.SplitName(call.Funcname); name == "pg_listening_channels" && r.Kind != analyze.DDL {
				call.Funcname = []*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode(name)}
				for _, channel := range s.channels {
					call.Args = append(call.Args, pg.MakeAConstStrNode(channel, 0))
				}
			}
		}
		return true, nil
	})
	if err == nil && r.State.ListsChannels {
		return sqlstate.Errorf(sqlstate.Unsupported, "a router answers pg_listening_channels only in a query's own text")
	}
	return err
}
