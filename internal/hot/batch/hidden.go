package batch

import (
	"slices"
	"strconv"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
)

// hiddenIDs are ids that no client has seen, on their way from the stores.
type hiddenIDs struct {
	draws []Draw
	slots []idSlot
	wait  func() ([]Drawn, error)
}

// idSlot is where one goes.
type idSlot struct {
	Hidden
	row         *Insert
	draw, place int
}

// drawHidden draws those of some commits, in their order: from these sequences, or from all if that is nil.
func (s *Service) drawHidden(commits []*call, sequences []string) *hiddenIDs {
	ids := &hiddenIDs{}
	for _, c := range commits {
		for i := range c.Deferred.Inserts {
			row := &c.Deferred.Inserts[i]
			for _, h := range row.Hidden {
				if sequences != nil && !slices.Contains(sequences, h.Sequence) {
					continue
				}
				at := slices.IndexFunc(ids.draws, func(d Draw) bool { return d.Sequence == h.Sequence })
				if spec := c.specs[row.Spec]; at < 0 {
					at, ids.draws = len(ids.draws), append(ids.draws, Draw{Store: spec.Store, Sequence: h.Sequence, Group: spec.Group})
				}
				ids.slots = append(ids.slots, idSlot{h, row, at, ids.draws[at].Count})
				ids.draws[at].Count++
			}
		}
	}
	ids.wait = s.draw(ids.draws, drawFor{patient: sequences != nil})
	return ids
}

// drawIDs draws for the members that have not had their ids yet. It returns what waits for those of all, and puts them in.
func (r *run) drawIDs() func() error {
	var all []*hiddenIDs
	var rest []*call
	for _, m := range r.members {
		if m.drewEarly {
			all = append(all, m.early...)
		} else {
			rest = append(rest, m.call)
		}
	}
	all = append(all, r.drawHidden(rest, nil))
	return func() error {
		for _, ids := range all {
			if err := r.putIn(ids); err != nil {
				return err
			}
		}
		return nil
	}
}

func (r *run) putIn(ids *hiddenIDs) error {
	drawn, err := ids.wait()
	if err != nil {
		return err
	}
	for i, d := range ids.draws {
		if slices.ContainsFunc(r.shares, func(sh *share) bool { return sh.at.Name == d.Store && sh.conn.Primary.Run() != drawn[i].Seen.Run }) {
			return errSpoilt
		}
	}
	for _, slot := range ids.slots {
		var fits bool
		if slot.row.Values[slot.Value], fits = shape.Binary(slot.Type, strconv.FormatInt(drawn[slot.draw].Values[slot.place], 10)); !fits {
			return sqlstate.Errorf(sqlstate.NumericOutOfRange, "sequence %s has outgrown its column", slot.Sequence)
		}
	}
	return nil
}
