package batch

import (
	"context"
	"maps"
	"sync"
	"time"

	"cleave/internal/base/rpc"
	"cleave/internal/hot/shape"
)

// In a rush, routers answer updates from earlier rehearsals. The queue recalls a row, or a table, from that if someone is to lock it, finds it
// running low, or has changed it otherwise than the rush does. Each such router keeps one call for that news open. Nobody waits until
// they have heard, since a batch checks each answer.

const (
	recallMethod  = "recalls/1"
	recallWait    = 100 * time.Millisecond // for news, before the call is answered with none
	keptRecalls   = 1024
	lockedWithin  = 10 * time.Millisecond // of its recall, a holder's lock shows in a rehearsal
	rehearsalLife = 250 * time.Millisecond
)

type recalls struct {
	Count int // of all names so far
	Names []string
}

// recallLog has a queue's latest.
type recallLog struct {
	mu sync.Mutex
	recalls
	grown chan struct{} // nil unless someone waits
}

func (l *recallLog) add(names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Count, l.Names = l.Count+len(names), append(l.Names[max(len(l.Names)-keptRecalls, 0):], names...)
	if l.grown != nil {
		close(l.grown)
		l.grown = nil
	}
}

func (l *recallLog) since(count int) (recalls, chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.grown == nil {
		l.grown = make(chan struct{})
	}
	return recalls{l.Count, l.Names[len(l.Names)-min(max(l.Count-count, 0), len(l.Names)):]}, l.grown
}

func (l *recallLog) handle(_ context.Context, request []byte) ([]byte, error) {
	var count int
	err := decoding.Unmarshal(request, &count)
	news, grown := l.since(count)
	if news.Count == count {
		select {
		case <-grown:
		case <-time.After(recallWait):
		}
		news, _ = l.since(count)
	}
	return encode(news), err
}

// listener is what a router has heard of them.
type listener struct {
	mu       sync.Mutex
	running  bool
	wanted   time.Time
	from, to time.Time // it has missed none between these
	heard    map[string]time.Time
}

// Stands says whether what a rehearsal has found of a row has not been recalled since that began.
func (c *Client) Stands(row string, began time.Time) bool {
	l, now := &c.listener, time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wanted = now; !l.running {
		l.running, l.to, l.heard = true, time.Time{}, map[string]time.Time{}
		go c.listen()
	}
	return l.stands(row, began, now)
}

func (l *listener) stands(row string, began, now time.Time) bool {
	return now.Sub(began) < rehearsalLife && now.Sub(l.to) < 2*recallWait && began.After(l.from) &&
		began.Sub(l.heard[row]) > lockedWithin && began.Sub(l.heard[shape.TableOfRow(row)]) > lockedWithin
}

func (c *Client) listen() {
	for count, wanted := -keptRecalls*2, true; wanted; {
		var news recalls
		text, err := c.coordinators.Call(c.own.Stores.Context(), rpc.AnyStore, recallMethod, encode(count))
		if err != nil || decoding.Unmarshal(text, &news) != nil {
			news.Count = count - 1
			time.Sleep(recallWait)
		}
		count, wanted = news.Count, c.listener.take(time.Now(), news, count)
	}
}

// take notes the news since a count. It returns false once nobody has asked for a while.
func (l *listener) take(now time.Time, news recalls, count int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.to = now; news.Count != count+len(news.Names) {
		l.from, l.to = now, time.Time{}
	}
	maps.DeleteFunc(l.heard, func(_ string, at time.Time) bool { return now.Sub(at) > 2*rehearsalLife })
	for _, name := range news.Names {
		l.heard[name] = now
	}
	l.running = now.Sub(l.wanted) < time.Second
	return l.running
}
