package replicate

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
)

const (
	roomLasts = time.Second
	trifle    = 8 << 20 // bytes that a session writes before it first measures

	silenceLasts = 30 * time.Second // a standby that does not answer is not asked again for so long
	roomSQL      = `SELECT coalesce(cleave.room(), 1e18::bigint)`
)

// room is what the backfill may still write before it measures the target's disks again.
type room struct {
	mu       sync.Mutex
	left     int64
	asked    int64
	promised int64 // to the work that is under way
	measured time.Time
	silent   map[string]time.Time
}

// awaitRoom waits until the target can take so many bytes, and as many again for the log or a sort. The caller reports the work's end to done.
func (s *session) awaitRoom(ctx context.Context, bytes int64) (done func(), err error) {
	if bytes == 0 {
		return func() {}, nil
	}
	r, need := &s.room, 2*bytes
	for waited := false; ; waited = true {
		lack, err := s.claimRoom(need)
		if err != nil || lack <= 0 {
			return func() { r.release(need) }, err
		}
		if !waited {
			defer s.meter.noteCramped("")
		}
		s.meter.noteCramped(fmt.Sprintf("the copy has paused, since the disk of store %s lacks %d MB; make room, or abort the move", s.target.Name, lack>>20+1))
		if !sleep.For(ctx, roomLasts) {
			return nil, context.Cause(ctx)
		}
	}
}

func (r *room) release(bytes int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.promised -= bytes
}

// awaitRoomToPark holds the relay back, after a batch that has parked changes for a copy or read its rows again, while the target has no room for as many again.
// They wait in the owner's outbox instead, which has a cap.
func (s *session) awaitRoomToPark() error {
	bytes := s.parked.Swap(0)
	if bytes == 0 {
		return nil
	}
	done, err := s.awaitRoom(s.ctx, bytes)
	if err == nil {
		done()
	}
	return s.check(err)
}

// hasRoom does not wait.
func (s *session) hasRoom(bytes int64) (bool, error) {
	lack, err := s.claimRoom(2 * bytes)
	if err != nil || lack > 0 {
		return false, err
	}
	s.room.release(2 * bytes)
	return true, nil
}

func (s *session) claimRoom(need int64) (lack int64, err error) {
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asked += need; r.asked <= trifle {
		r.left = need
	} else if time.Since(r.measured) >= roomLasts {
		if err := s.to.pool.QueryRow(s.ctx, roomSQL).Scan(&r.left); err != nil {
			return 0, err
		}
		r.left, r.measured = min(r.left, s.standbysRoom())-r.promised, time.Now()
	}
	if need > r.left {
		return need - r.left, nil
	}
	r.left, r.promised = r.left-need, r.promised+need
	return 0, nil
}

// standbysRoom is the least that any of the target's standbys has. Each gets all that the primary does.
func (s *session) standbysRoom() int64 {
	least, silent := int64(math.MaxInt64), map[string]time.Time{}
	for addr, node := range s.target.Last().Others() {
		if since := s.room.silent[addr]; time.Since(since) < silenceLasts {
			silent[addr] = since
		} else if left, err := roomAt(s.ctx, node); err != nil {
			silent[addr] = time.Now()
		} else {
			least = min(least, left)
		}
	}
	s.room.silent = silent
	return least
}

func roomAt(ctx context.Context, node *pgx.ConnConfig) (left int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, silenceLasts/6)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, node)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	err = conn.QueryRow(ctx, roomSQL).Scan(&left)
	return left, err
}

// Overfull has, for each group whose outbox has passed its cap, how far its follower had come by then.
type Overfull map[int]string

// CapOutboxes finds the overfull outboxes of a store. It empties those that the last call found too, unless their followers have come
// further since, and has their tables copied again.
func CapOutboxes(ctx context.Context, db *pgxpool.Pool, last Overfull, position func(group int) string) (now Overfull, dropped []int, err error) {
	unread := slices.DeleteFunc(slices.Collect(maps.Keys(last)), func(group int) bool { return position(group) != last[group] })
	listed, err := json.Marshal(unread)
	if err != nil {
		return nil, nil, err
	}
	found, err := asRelay(ctx, db, fmt.Sprintf(`SELECT to_json(ARRAY(SELECT group_id FROM cleave.captures
		WHERE CASE WHEN cleave.epoch(group_id) > 0 THEN cleave.shed_outbox(group_id, to_jsonb(group_id) <@ '%s') END))`, listed))
	var groups []int
	if err == nil {
		err = json.Unmarshal([]byte(found), &groups)
	}
	now = Overfull{}
	for _, group := range groups {
		if slices.Contains(unread, group) {
			dropped = append(dropped, group)
		} else {
			now[group] = position(group)
		}
	}
	return now, dropped, err
}

// Position is the last of the owner's snapshots that a follower has applied, or "" if it does not say.
func Position(ctx context.Context, follower *pgxpool.Pool, group int) (applied string) {
	_ = follower.QueryRow(ctx, positionSQL, group).Scan(&applied)
	return applied
}

const positionSQL = `SELECT applied::text FROM cleave.streams WHERE group_id = $1`
