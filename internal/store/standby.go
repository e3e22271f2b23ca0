package store

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/combine"
	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
)

const (
	standbyProbeEvery = 250 * time.Millisecond
	standbyPatience   = time.Second // for an answer, or to catch up
	standbysKeptFor   = time.Minute // after the last read
)

// ErrStandby sends a read to the primary.
var ErrStandby = errors.New("the standby is behind, out of reach, or follows another primary")

// Standby is a server that replays a store's log, for as long as it has answered. Then every connection made through it is closed.
type Standby struct {
	*Primary

	reads   atomic.Int64
	missed  atomic.Uint64 // a position that it has been too slow to reach
	asked   atomic.Int64  // see standbys.turn
	replay  atomic.Pointer[logEnd]
	files   atomic.Pointer[Configured]
	catchUp combine.Queue[*Moment]
}

// logEnd is a position in a timeline.
type logEnd struct {
	timeline uint32
	lsn      uint64
}

// standbys are those that a store's readers may use.
type standbys struct {
	replicas []*pgxpool.Config // of an external store; never its primary

	mu      sync.Mutex
	wanted  time.Time
	turn    int64
	watched map[*pgxpool.Config]*Standby // nil while it is of no use
}

var choosesServer = regexp.MustCompile(`^(host|hostaddr|port|target_session_attrs)=`)

// replicaConfigs reaches an external store's read replicas as it does the store.
func replicaConfigs(c *config.Cluster, sc config.Store) (all []*pgxpool.Config, _ error) {
	for _, addr := range sc.ReadReplicas {
		u, err := config.ParseURL(sc.External)
		if err != nil {
			return nil, err
		}
		parameters := strings.Split(u.RawQuery, "&")
		u.Host, u.RawQuery = addr, strings.Join(slices.DeleteFunc(parameters, choosesServer.MatchString), "&")
		one, err := nodeConfigs(c, config.Store{External: u.String()})
		if err != nil {
			return nil, err
		}
		all = append(all, one...)
	}
	return all, nil
}

// ReadReplicas returns how to reach those that the cluster file names.
func (s *Store) ReadReplicas() []*pgxpool.Config { return s.standbys.replicas }

// Others returns how to reach the store's other nodes and its read replicas, by address.
func (p *Primary) Others() map[string]*pgx.ConnConfig {
	others := map[string]*pgx.ConnConfig{}
	for _, node := range slices.Concat(p.Store.nodes.all(), p.Store.standbys.replicas) {
		others[addrOf(node.ConnConfig)] = (&Primary{Store: p.Store, node: node, ctx: p.ctx}).ConnConfig()
	}
	delete(others, p.Addr)
	return others
}

// Standby returns the least busy of those that keep up, or nil. It never waits. Call Done after the read.
func (s *Store) Standby() (best *Standby) {
	all := &s.standbys
	all.mu.Lock()
	defer all.mu.Unlock()
	all.wanted = time.Now()
	for _, nodes := range [][]*pgxpool.Config{s.nodes.all(), all.replicas} {
		for _, node := range nodes {
			sb, watched := all.watched[node]
			if !watched {
				all.watched[node] = nil
				go s.watchStandby(node)
			}
			if sb != nil && sb.keepsUp() && (best == nil || sb.isFreerThan(best)) {
				best = sb
			}
		}
	}
	if all.turn++; best != nil {
		best.reads.Add(1)
		best.asked.Store(all.turn)
	}
	return best
}

// Done ends a read.
func (sb *Standby) Done() { sb.reads.Add(-1) }

func (sb *Standby) keepsUp() bool {
	at := sb.replay.Load()
	return sb.ctx.Err() == nil && sb.Configured() != nil && at != nil && at.timeline != 0 && at.lsn >= sb.missed.Load()
}

func (sb *Standby) isFreerThan(other *Standby) bool {
	mine, theirs := sb.reads.Load(), other.reads.Load()
	return mine < theirs || mine == theirs && sb.asked.Load() < other.asked.Load()
}

// watchStandby probes a server while there are readers. One that falls silent loses its connections, and so frees those.
func (s *Store) watchStandby(node *pgxpool.Config) {
	plain := node.Copy()
	plain.MaxConns = 4
	for wanted := true; wanted && s.ctx.Err() == nil; sleep.For(s.ctx, standbyProbeEvery) {
		p := &Primary{Store: s, Addr: addrOf(node.ConnConfig), node: node}
		p.ctx, p.end = context.WithCancelCause(s.ctx)
		plain.ConnConfig = p.ConnConfig()
		p.Pool, _ = pgxpool.NewWithConfig(p.ctx, plain.Copy()) // fails only for an invalid size
		sb := &Standby{Primary: p, catchUp: combine.Queue[*Moment]{Width: 1}}
		for wanted = s.standbys.offer(node, sb); wanted; wanted = s.standbys.offer(node, sb) {
			at, err := sb.probe(p.ctx)
			if at.timeline != 0 {
				sb.readFiles()
			}
			if err != nil || !sleep.For(p.ctx, standbyProbeEvery) {
				break
			}
		}
		p.end(ErrStandby)
		p.Pool.Close()
	}
}

// offer says whether the server is still worth watching.
func (all *standbys) offer(node *pgxpool.Config, sb *Standby) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if time.Since(all.wanted) > standbysKeptFor && sb.reads.Load() == 0 {
		delete(all.watched, node)
		return false
	}
	all.watched[node] = sb
	return true
}

// probe reads how far it has replayed. A server that streams a timeline has no log that the timeline lacks. Any other gets none.
func (sb *Standby) probe(ctx context.Context) (at logEnd, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*standbyPatience)
	defer cancel()
	err := sb.Pool.QueryRow(ctx, `SELECT coalesce((SELECT received_tli FROM pg_stat_wal_receiver WHERE status = 'streaming' AND (SELECT store FROM cleave.meta) = $1), 0),
		coalesce(pg_last_wal_replay_lsn() - '0/0', 0)`, sb.Store.Name).Scan(&at.timeline, &at.lsn)
	sb.replay.Store(&at)
	return at, err
}
