package traffic

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	redialTimeout = time.Second
	redialPause   = 50 * time.Millisecond
	stayAway      = 3 * time.Second
)

// link is one client's connection. Like a load balancer, it goes to another target while its own is down.
type link struct {
	targets []*pgx.ConnConfig
	home    int
	via     int
	conn    *pgx.Conn
	since   time.Time

	committing atomic.Pointer[commit] // what it has sent and has no answer to; other clients read this
}

// commit is a transaction that writes an order's parts in several groups.
type commit struct {
	order int64
	via   int
}

func parseTargets(dsns []string, literals bool) ([]*pgx.ConnConfig, error) {
	var targets []*pgx.ConnConfig
	for _, dsn := range dsns {
		target, err := pgx.ParseConfig(dsn)
		if err != nil {
			return nil, err
		}
		target.RuntimeParams["application_name"] = "shop"
		if literals {
			target.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
		}
		targets = append(targets, target)
	}
	return targets, nil
}

func (l *link) dial(ctx context.Context, target int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, l.targets[target])
	if err != nil {
		return err
	}
	l.close()
	l.conn, l.via, l.since = conn, target, time.Now()
	return nil
}

func (l *link) open() bool { return l.conn != nil && !l.conn.IsClosed() }

// ensure reconnects if need be, and gives up at the deadline.
func (l *link) ensure(deadline time.Time) error {
	for try := 0; !l.open(); try++ {
		err := l.dial(context.Background(), (l.home+try)%len(l.targets), redialTimeout)
		if err != nil && time.Now().After(deadline) {
			return err
		}
		if err != nil && try >= len(l.targets)-1 {
			time.Sleep(redialPause)
		}
	}
	return nil
}

// goHome returns to the link's own target, if it has been away for a while or since before a recall, and the target is back.
func (l *link) goHome(recalled time.Time) {
	if l.open() && l.via != l.home && (time.Since(l.since) > stayAway || l.since.Before(recalled)) {
		l.since = time.Now()
		_ = l.dial(context.Background(), l.home, redialTimeout) // the present connection stays if this fails
	}
}

func (l *link) close() {
	if l.conn != nil {
		_ = l.conn.Close(context.Background())
	}
}
