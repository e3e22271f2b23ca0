package wire

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Waking a backend costs far more than a short query does, so sessions share pipelines. The first member of one,
// its leader, sends everyone's queries on its own connection while the rest wait. A Lane decides when they are sent.

// Shared is the requests that go in one pipeline. Key says what they must have in common.
type Shared[K, M any] struct {
	Key     K
	Members []M // the leader first. They are added under the lock of whatever holds it while it is open, such as a Lane.

	// OnFinish, if set, is called once, before the members are let go.
	OnFinish func(answered bool)

	finish  sync.Once
	done    chan struct{}
	answers []Answer
}

// NewShared returns one that has only its leader.
func NewShared[K, M any](key K, leader M) *Shared[K, M] {
	return &Shared[K, M]{Key: key, Members: append(make([]M, 0, 8), leader), done: make(chan struct{})}
}

// Add returns the new member's index.
func (sh *Shared[K, M]) Add(member M) int {
	sh.Members = append(sh.Members, member)
	return len(sh.Members) - 1
}

// Finish lets the members go, with an answer for each, or with nil if each must see to its own. Only the first call counts.
func (sh *Shared[K, M]) Finish(answers []Answer) {
	sh.finish.Do(func() {
		if sh.answers = answers; sh.OnFinish != nil {
			sh.OnFinish(answers != nil)
		}
		close(sh.done)
	})
}

// GiveUpAfter limits how long a slow query or a slow leader can hold the members up.
func (sh *Shared[K, M]) GiveUpAfter(limit time.Duration) *time.Timer {
	return time.AfterFunc(limit, func() { sh.Finish(nil) })
}

// Done is closed by Finish.
func (sh *Shared[K, M]) Done() <-chan struct{} { return sh.done }

// Finished says, without waiting, whether Finish has been called, and whether that had answers.
func (sh *Shared[K, M]) Finished() (finished, answered bool) {
	select {
	case <-sh.done:
		return true, sh.answers != nil
	default:
		return false, false
	}
}

// Await waits for Finish, and returns one member's answer, or nil if it has none.
func (sh *Shared[K, M]) Await(member int) *Answer {
	if <-sh.done; sh.answers == nil || sh.answers[member].Tag == "" {
		return nil
	}
	return &sh.answers[member]
}

// Limits say when a Lane's requests gather, and when they are sent. Zero means no limit, except for Width.
type Limits struct {
	Width   int           // pipelines that are under way before requests gather
	Gap     time.Duration // after the last pipeline began, during which patient requests gather even if there is room
	MaxSize int           // a pipeline that is full is sent at once, with or without room
	MaxWait time.Duration // and so is one that has waited this long, which is at least Gap
	MaxHold time.Duration // a pipeline that takes longer no longer counts as under way
}

// Lane is the way to one store. It has at most one open pipeline, starts no goroutine, and costs a request that finds room no allocation.
type Lane[K, M any] struct {
	Limits

	open atomic.Pointer[Shared[K, M]]

	mu       sync.Mutex
	places   []time.Time // when each pipeline that is under way began
	began    time.Time   // the latest of them
	schedule *schedule   // of the open one
}

// Place is a pipeline's room in a lane. One that could not wait has the zero Place.
type Place time.Time

// schedule is when a shared pipeline is to be sent.
type schedule struct {
	earliest, latest time.Time // either may be zero
	place            Place
	released         bool
	turn             chan struct{} // closed when it is released
}

// Open returns the pipeline that can be joined, or nil.
func (l *Lane[K, M]) Open() *Shared[K, M] { return l.open.Load() }

// Join adds a member to a pipeline whose Key suits it, unless that is no longer open. It is sent after all its Joins.
func (l *Lane[K, M]) Join(sh *Shared[K, M], member M, patient bool) (index int, joined bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Open() != sh {
		return 0, false
	}
	return l.join(sh, member, patient), true
}

// Lead waits for a place, which the caller gives back with Leave. It returns a pipeline if others have joined meanwhile, which the caller
// must Finish. If another is open, it does not wait.
func (l *Lane[K, M]) Lead(key K, leader M, patient bool) (Place, *Shared[K, M]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lead(key, leader, patient)
}

// Leave follows a pipeline's end.
func (l *Lane[K, M]) Leave(s Place) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.places, time.Time(s)); i >= 0 {
		l.places = slices.Delete(l.places, i, i+1)
		l.advance()
	}
}

// Do joins the open pipeline or leads one, in a lane whose requests all suit each other, and take their results by handlers of their own.
// It returns once the leader's send has. If that panics, so do all the members, since their requests may be half done.
func (l *Lane[K, M]) Do(member M, patient bool, send func([]M)) {
	l.mu.Lock()
	if sh := l.Open(); sh != nil {
		l.join(sh, member, patient)
		l.mu.Unlock()
		if <-sh.done; sh.answers == nil {
			panic("wire: the leader of a shared pipeline has panicked")
		}
		return
	}
	place, sh := l.lead(*new(K), member, patient)
	l.mu.Unlock()
	if sh == nil {
		defer l.Leave(place)
		send([]M{member})
		return
	}
	var sent []Answer
	defer func() {
		l.Leave(place)
		sh.Finish(sent)
	}()
	send(sh.Members)
	sent = []Answer{}
}

// The callers of the rest hold the lock.

func (l *Lane[K, M]) join(sh *Shared[K, M], member M, patient bool) int {
	index := sh.Add(member)
	if !patient {
		l.schedule.earliest = time.Time{}
	}
	l.advance()
	return index
}

// lead lets go of the lock while it waits.
func (l *Lane[K, M]) lead(key K, leader M, patient bool) (Place, *Shared[K, M]) {
	now, earliest := time.Now(), l.began.Add(l.Gap)
	if !patient || !now.Before(earliest) || l.Open() != nil {
		if place := l.take(now); place != (Place{}) || l.Open() != nil {
			return place, nil
		}
		earliest = time.Time{}
	}
	sh, s := NewShared(key, leader), &schedule{earliest: earliest, turn: make(chan struct{})}
	if l.MaxWait > 0 {
		s.latest = now.Add(l.MaxWait)
	}
	l.schedule = s
	l.open.Store(sh)
	for _, alarm := range [...]time.Time{earliest, s.latest} {
		if !alarm.IsZero() && !s.released {
			l.sleep(s, time.After(time.Until(alarm)))
			l.advance()
		}
	}
	if !s.released {
		l.sleep(s, nil)
	}
	if l.open.CompareAndSwap(sh, nil); len(sh.Members) == 1 { // only now, since those who came while it woke cost nothing
		return s.place, nil
	}
	return s.place, sh
}

func (l *Lane[K, M]) sleep(s *schedule, alarm <-chan time.Time) {
	l.mu.Unlock()
	defer l.mu.Lock()
	select {
	case <-s.turn:
	case <-alarm:
	}
}

// advance releases the open pipeline if its time has come.
func (l *Lane[K, M]) advance() {
	sh, s := l.Open(), l.schedule
	if sh == nil {
		return
	}
	now, full := time.Now(), len(sh.Members) == l.MaxSize
	if full {
		l.open.Store(nil)
	}
	overdue := full || !s.latest.IsZero() && !now.Before(s.latest)
	if s.released || !overdue && now.Before(s.earliest) {
		return
	}
	if s.place = l.take(now); s.place != (Place{}) || overdue {
		s.released = true
		close(s.turn)
	}
}

func (l *Lane[K, M]) take(now time.Time) Place {
	if len(l.places) == l.Width {
		if l.MaxHold == 0 || now.Sub(l.places[0]) <= l.MaxHold {
			return Place{}
		}
		l.places = slices.Delete(l.places, 0, 1)
	}
	l.places, l.began = append(l.places, now), now
	return Place(now)
}
