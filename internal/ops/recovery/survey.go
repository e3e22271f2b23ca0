package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"cleave/internal/node/wal"
	"cleave/internal/pg/pgbackrest"
)

// A survey finds out which points can be restored. Since a point was taken, a store's backup may have expired, or a file been lost.
type survey struct {
	repo     Repository
	stanzas  map[string]pgbackrest.Stanza
	holdings map[string][]*holding
	relisted map[string]bool // the stanzas whose lists have been compared with their folders
	only     int             // if set, the repository that must have each managed store
}

func (r Repository) survey() *survey {
	return &survey{r, map[string]pgbackrest.Stanza{}, map[string][]*holding{}, map[string]bool{}, 0}
}

// read fills a point in, with the backups that restore it or the reason why none does.
func (s *survey) read(ctx context.Context, p *Point) error {
	if whole, err := s.load(ctx, p); err != nil {
		return err
	} else if !whole {
		p.Spoiled = fmt.Sprintf("the file of point %s is damaged, or has another passphrase", p.Name)
		return nil
	}
	for _, at := range p.Stores {
		from, err := s.sourceFor(ctx, at, p.Time)
		if errors.Is(err, errLacks) {
			p.Spoiled = err.Error()
			return nil
		} else if err != nil {
			return err
		}
		p.sources = append(p.sources, from)
	}
	return nil
}

// load takes the first copy of a point's file that is whole.
func (s *survey) load(ctx context.Context, p *Point) (whole bool, failure error) {
	for _, file := range p.files {
		text, err := s.get(ctx, file)
		if err == nil && json.Unmarshal(text, p) == nil {
			return true, nil
		} else if !pgbackrest.Garbled(err) {
			failure = cmp.Or(failure, err)
		}
	}
	return false, failure
}

func (s *survey) get(ctx context.Context, file pointFile) ([]byte, error) {
	options := s.repo.options
	if file.stanza != "" {
		// If the stanza cannot be read, neither can the file, whose error says whether that is for its passphrase.
		info, _ := s.info(ctx, file.stanza)
		options = s.repo.stanza(file.stanza).WithoutCipher(info.Unencrypted)
	}
	return options.Run(ctx, append([]string{"repo-get"}, file.args...)...)
}

func (s *survey) info(ctx context.Context, stanza string) (info pgbackrest.Stanza, err error) {
	info, known := s.stanzas[stanza]
	if !known {
		if info, err = s.repo.stanza(stanza).Info(ctx); err == nil {
			s.stanzas[stanza] = info
		}
	}
	return info, err
}

// sourceFor looks for a backup that pgBackRest's list lacks before it gives a place up.
func (s *survey) sourceFor(ctx context.Context, at Place, taken time.Time) (source, error) {
	found, lack := s.listedSource(ctx, at, taken)
	if !errors.Is(lack, errLacks) || at.External || s.only != 0 || s.relisted[at.Stanza] {
		return found, lack
	}
	s.relisted[at.Stanza] = true
	info := s.stanzas[at.Stanza]
	for _, repo := range info.Readable() {
		label, err := info.Unlisted(ctx, at.Stanza, repo.Key)
		if err == nil && label != "" {
			err = info.In(repo.Key).Relist(ctx, label)
			delete(s.stanzas, at.Stanza)
			clear(s.holdings)
		}
		if err != nil {
			slog.Warn("cannot mend pgBackRest's list of backups", "stanza", at.Stanza, "error", err)
		}
	}
	return s.listedSource(ctx, at, taken)
}

// listedSource takes the first repository that will do, and one whose backup has no bad pages if it can.
func (s *survey) listedSource(ctx context.Context, at Place, taken time.Time) (found source, err error) {
	info, err := s.info(ctx, at.Stanza)
	if err != nil {
		return found, err
	}
	if at.System == 0 {
		at.complete(info, taken)
	}
	key := fmt.Sprint(at.Stanza, " ", at.System)
	if s.holdings[key] == nil {
		s.holdings[key] = holdingsOf(at.Stanza, info, at.System)
	}
	for _, held := range s.holdings[key] {
		if s.only != 0 && s.only != held.repo.Key && !at.External {
			continue
		}
		switch from, failed := held.sourceFor(ctx, at); {
		case failed == nil && !from.badPages:
			return from, nil
		case failed == nil:
			found = cmp.Or(found, from)
		case err == nil || !errors.Is(failed, errLacks): // what cannot be read is not known to be lost
			err = failed
		}
	}
	if found.held != nil {
		return found, nil
	}
	return found, cmp.Or(err, fmt.Errorf("%w stanza %s in repository %d", errLacks, at.Stanza, s.only))
}

// complete adds what store format 6 did not record.
func (at *Place) complete(info pgbackrest.Stanza, taken time.Time) {
	for _, db := range info.Databases {
		if own := info.BackupsOf(db.System, db.Repo); at.System == 0 || len(own) > 0 && own[0].Timestamp.Stop <= taken.Unix() {
			at.System = db.System
		}
	}
	for _, megabytes := range []wal.LSN{16, 32, 64, 128, 256, 512, 1024, 8, 4, 2, 1} {
		if at.SegmentSize = megabytes << 20; wal.SegmentName(at.Position.Timeline, at.Position.LSN-1, at.SegmentSize) == at.Segment {
			break
		}
	}
	if !at.External {
		at.SegmentSize = wal.SegmentSize
	}
}

// judge takes points in the log's order, of which the first and the last have been read. It reads few others: all the points between
// two that restore from the same backups do so too, and all between two that lack the same file lack it. That takes the same stores in all.
func (s *survey) judge(ctx context.Context, points []Point) error {
	first, last, middle := points[0], points[len(points)-1], len(points)/2
	if first.Spoiled == last.Spoiled && slices.Equal(first.sources, last.sources) && slices.EqualFunc(first.Stores, last.Stores, func(a, b Place) bool {
		return a.Stanza == b.Stanza && a.Position.Timeline == b.Position.Timeline
	}) && !slices.ContainsFunc(points, func(p Point) bool { return p.roll != first.roll }) {
		for i := range points {
			points[i].Spoiled = first.Spoiled
		}
		return nil
	}
	if len(points) <= 2 {
		return nil
	}
	if err := s.read(ctx, &points[middle]); err != nil {
		return err
	}
	return errors.Join(s.judge(ctx, points[:middle+1]), s.judge(ctx, points[middle:]))
}
