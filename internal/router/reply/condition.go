package reply

// A condition is what an answer depends on, and only its statement's end can settle.
type condition struct {
	holds func() (bool, error)
	from  Mark
	void  error
}

// Provided runs a statement whose answer is sent only as far as holds vouches for it. That is asked before each flush.
// If it says no, the answer gathers. If it fails, the rest is dropped, and its error is the statement's.
// The statement says by stands whether the unsent part is to be kept.
func (o *Output) Provided(holds func() (bool, error), statement func() (stands bool, err error)) error {
	o.Provide(holds)
	return o.Settle(statement())
}

// Provide is what Provided does before the statement.
func (o *Output) Provide(holds func() (bool, error)) {
	o.conditions = append(o.conditions, condition{holds: holds, from: o.Mark()})
}

// Settle is what it does afterwards.
func (o *Output) Settle(stands bool, err error) error {
	last := len(o.conditions) - 1
	p := o.conditions[last]
	o.conditions[last], o.conditions = condition{}, o.conditions[:last]
	if p.void != nil || !stands {
		o.dropSince(p.from)
	}
	if err == nil {
		return p.void
	}
	return err
}

func (o *Output) conditionsHold() bool {
	for i := range o.conditions {
		p, holds := &o.conditions[i], false
		if p.void == nil {
			holds, p.void = p.holds()
		}
		if p.void == nil && !holds && len(o.Buffer) >= spoolAt {
			if p.void = o.spool.add(o.Buffer); p.void == nil {
				o.Buffer = o.Buffer[:0]
			}
		}
		if p.void != nil {
			o.dropSince(p.from)
			return false
		}
		if !holds {
			return false
		}
	}
	return true
}

// dropSince takes back what follows a mark, and has not been sent.
func (o *Output) dropSince(m Mark) {
	if !o.Unsent(m) {
		m = Mark{0, o.flushes}
	}
	o.Retract(m)
}
