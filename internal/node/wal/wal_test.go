package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

// quietServer writes no log of its own accord, apart from a rare note of the running transactions.
func quietServer(t *testing.T) (Dir, *pgx.Conn) {
	// As on a node, a checkpoint must leave the segment that is about to be read.
	s := pgtest.StartWithSegments(t, SegmentSize,
		"autovacuum=off", "fsync=off", "min_wal_size=32MB", "max_wal_size=64MB", "bgwriter_delay=10s", "wal_keep_size=16MB")
	return Dir(filepath.Join(s.Dir, "data", "pg_wal")), pgtest.Connect(t, s.DSN)
}

func ask(t *testing.T, conn *pgx.Conn, position string) (l LSN) {
	require.NoError(t, conn.QueryRow(t.Context(), `SELECT (`+position+`) - '0/0'`).Scan(&l))
	return l
}

// write commits a record of about the given size, and returns where that record ends.
func write(t *testing.T, conn *pgx.Conn, size int) LSN {
	return ask(t, conn, fmt.Sprintf(`pg_logical_emit_message(true, 'test', repeat('x', %d))`, size))
}

func TestEndAgreesWithPostgreSQL(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 600 {
		known := write(t, conn, random.IntN([]int{100, 20_000, 1_000_000}[i%3]))
		if i%100 == 50 {
			ask(t, conn, `pg_switch_wal()`)
			known = ask(t, conn, `pg_current_wal_flush_lsn()`)
		}
		before := ask(t, conn, `pg_current_wal_flush_lsn()`)
		end, err := dir.End(known)
		require.NoError(t, err)
		require.GreaterOrEqual(t, end.LSN, before)
		require.LessOrEqual(t, end.LSN, ask(t, conn, `pg_current_wal_insert_lsn()`))
		if i%100 == 99 { // later segments are recycled ones
			_, err := conn.Exec(t.Context(), `CHECKPOINT`)
			require.NoError(t, err)
		}
	}
}

func TestEndStopsAtATornRecord(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	known := write(t, conn, 10)
	whole := ask(t, conn, `pg_current_wal_flush_lsn()`)
	torn := write(t, conn, 50_000)
	last := write(t, conn, 10)
	segment, err := os.OpenFile(filepath.Join(string(dir), History{{1, 0}}.SegmentFile(torn-20_000)), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer segment.Close()
	_, err = segment.WriteAt(make([]byte, 512), int64((torn-20_000)%SegmentSize))
	require.NoError(t, err)

	end, err := dir.End(known)
	require.NoError(t, err)
	assert.InDelta(t, uint64(whole), uint64(end.LSN), 100)
	_, err = dir.End(last + SegmentSize)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestAGapIsToldFromATornEnd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size, after int // of the record that is hit, and the bytes that are zeroed from its middle on
		next        int // the size of the following record
		gap         bool
	}{
		"a sector of a long record":  {50_000, 512, 10_000, true},
		"a byte of a short one":      {100, 1, 10_000, true},
		"a hole in the last page":    {100, 1, 10, false},
		"some pages":                 {100_000, 30_000, 10_000, true},
		"all from a record's middle": {50_000, 200_000, 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, conn := quietServer(t)
			ask(t, conn, `pg_switch_wal()`)
			known := write(t, conn, 10)
			hit := write(t, conn, c.size) - LSN(c.size/2)
			write(t, conn, c.next)
			file := History{{1, 0}}.SegmentFile(hit)
			content, err := os.ReadFile(filepath.Join(string(dir), file))
			require.NoError(t, err)
			clear(content[hit%SegmentSize:][:c.after])
			dir = Dir(t.TempDir())
			require.NoError(t, os.WriteFile(filepath.Join(string(dir), file), content, 0o600))
			end, err := dir.End(known)
			require.NoError(t, err)
			require.Less(t, end.LSN, hit)
			gap, err := dir.ResumesAfter(end)
			require.NoError(t, err)
			assert.Equal(t, c.gap, gap)
		})
	}
}

func TestAHistoryFileAloneDoesNotAdvanceTheTimeline(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	fork, known := write(t, conn, 10), write(t, conn, 10)
	require.NoError(t, os.WriteFile(filepath.Join(string(dir), HistoryFile(3)), fmt.Appendf(nil, "1\t%v\treason\n", fork), 0o644))
	end, err := dir.End(known)
	require.NoError(t, err)
	assert.Equal(t, uint32(1), end.Timeline)
}

func TestNextXID(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	_, err := conn.Exec(t.Context(), `CHECKPOINT`)
	require.NoError(t, err)
	var checkpoint LSN
	var want uint32
	require.NoError(t, conn.QueryRow(t.Context(),
		`SELECT checkpoint_lsn - '0/0', split_part(next_xid, ':', 2)::bigint FROM pg_control_checkpoint()`).Scan(&checkpoint, &want))
	got, err := dir.NextXID(1, checkpoint)
	require.NoError(t, err)
	assert.Equal(t, want, got)
}

func TestHistory(t *testing.T) {
	t.Parallel()
	h, err := ParseHistory(7, "1\t0/100\tno recovery target specified\n\n4\t1/200\tno recovery target specified\n")
	require.NoError(t, err)
	assert.Equal(t, Position{7, 1<<32 + 0x200}, h.Start())
	for p, want := range map[Position]bool{
		{1, 0x100}: true, {1, 0x108}: false, {2, 0x100}: false, {4, 0x500}: true, {4, 2 << 32}: false, {7, 9 << 32}: true, {8, 1}: false,
	} {
		assert.Equal(t, want, h.Contains(p), "%v", p)
	}
	ancestor, err := ParseHistory(4, h.FileOf(4))
	require.NoError(t, err)
	assert.Equal(t, h[:2], ancestor)
	assert.Empty(t, h.FileOf(5))
}

func TestEndAfterASwitchRecordThatSpansTwoPages(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	const spill = 16 // bytes of the switch record that fall on the second page
	for range 100 {
		// A message of the right size leaves room for the rest of the switch record. Other log may get in between.
		short := ask(t, conn, `pg_logical_emit_message(false, '', repeat('x', 300))`)
		overhead := ask(t, conn, `pg_logical_emit_message(false, '', repeat('x', 300))`) - short - 300
		room := pageSize - (short+overhead+300)%pageSize
		if room < 1000 {
			continue
		}
		ask(t, conn, fmt.Sprintf(`pg_logical_emit_message(false, '', repeat('x', %d))`, room-overhead-(recordHeaderSize-spill)))
		if switched := ask(t, conn, `pg_switch_wal()`); switched%pageSize == pageHeaderSize+spill {
			known := switched - switched%SegmentSize + SegmentSize
			end, err := dir.End(known)
			require.NoError(t, err)
			require.GreaterOrEqual(t, end.LSN, known)
			return
		}
	}
	t.Fatal("no switch record came to span two pages")
}

// overtaken removes the segments up to one, as a restartpoint would, just as that one is about to be opened.
type overtaken struct {
	Dir
	at string
}

func (o overtaken) Open(name string) (File, error) {
	if name == o.at {
		_ = o.each(func(path string, _ uint32) error {
			if filepath.Base(path) <= name {
				return os.Remove(path)
			}
			return nil
		})
	}
	return o.Dir.Open(name)
}

func TestScanThatIsOvertakenFindsNoEnd(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	ask(t, conn, `(pg_create_physical_replication_slot('keep', true)).lsn`)
	known, h := write(t, conn, 10), History{{1, 0}}
	ask(t, conn, `pg_switch_wal()`)
	middle := write(t, conn, 10)
	ask(t, conn, `pg_switch_wal()`)
	last := write(t, conn, 10)

	end, err := scan(dir, h, known)
	require.NoError(t, err)
	require.Greater(t, end, last)
	end, err = scan(overtaken{dir, h.SegmentFile(middle)}, h, known)
	require.NoError(t, err)
	require.Zero(t, end, "the start of a removed segment is not the log's end")
}

func TestMessagesAreFoundAcrossPagesAndSegments(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	from := write(t, conn, 10)
	var want, got []string
	for i := range 1000 {
		want = append(want, fmt.Sprintf("%04d", i))
		ask(t, conn, fmt.Sprintf(`pg_logical_emit_message(true, 'wanted', '%04d')`, i))
		write(t, conn, i%10)
		if i == 500 {
			ask(t, conn, `pg_switch_wal()`)
		}
	}
	to, h := write(t, conn, 10), History{{1, 0}}
	collect := func(content []byte) { got = append(got, string(content)) }
	require.NoError(t, Messages(dir, h, from, to, "wanted", 4, collect))
	require.Equal(t, want, got)
	require.Error(t, Messages(dir, h, from, to+pageSize, "wanted", 4, collect), "a log that stops short proves nothing")
}

func TestASegmentWithoutItsPaddingIsMadeWhole(t *testing.T) {
	t.Parallel()
	dir, conn := quietServer(t)
	h, at := History{{1, 0}}, write(t, conn, 2*SegmentSize)
	start := at - at%SegmentSize
	_, err := Segment(dir, h, start)
	require.Error(t, err, "it is still being written")

	switched := ask(t, conn, `pg_switch_wal()`)
	for _, start := range []LSN{start - SegmentSize, start} {
		path := filepath.Join(string(dir), h.SegmentFile(start))
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		received := min(SegmentSize, (switched-start)/pageSize*pageSize+pageSize)
		require.NoError(t, os.WriteFile(path, append(original[:received:received], bytes.Repeat([]byte("x"), int(SegmentSize-received))...), 0o600))
		got, err := Segment(dir, h, start)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(original, got))
	}
}
