package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"cleave/internal/move/mover"
	"cleave/internal/node"
)

// Print writes the status for people.
func (s *Status) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	if len(s.Groups) > 0 {
		fmt.Fprintln(w, "GROUP\tOWNER\tSTORE\tPEER\tEPOCH\tPHASE\tLAG\tLAST STALL\t")
		for _, g := range s.Groups {
			printGroup(w, g)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintln(w, "STORE\tNODE\tROLE\tTERM\tBEHIND\tPID")
	for _, st := range s.Stores {
		printStore(w, st)
	}
	fmt.Fprintln(w, "\nPROCESS\tSTATE\tPID\tVERSION")
	for _, p := range slices.Concat(s.Routers, s.Coordinators, s.Movers, s.Control) {
		state := "ready"
		switch {
		case p.Detail == silent:
			state = Down + ", or slow"
		case p.PID == 0:
			state = Down
		case !p.Ready:
			state = "not ready"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", p.Name, state, unlessZero("%d", p.PID), cmp.Or(p.Version, "-"))
	}
	printList(w, "Problems", s.Problems)
	printList(w, "Warnings", s.Warnings)
	if i := slices.IndexFunc(s.Routers, func(p Process) bool { return p.HTTP == "" }); i >= 0 {
		fmt.Fprintf(w, "\n%s has no http address in the cluster file, so its clients' errors and queues are not known.\n", s.Routers[i].Name)
	} else if len(s.Problems)+len(s.Warnings) == 0 {
		fmt.Fprintln(w, "\nAll is well.")
	}
}

func printList(w io.Writer, heading string, items []string) {
	if len(items) > 0 {
		fmt.Fprintf(w, "\n%s:\n", heading)
	}
	for _, item := range items {
		fmt.Fprintf(w, "  %s\n", strings.ReplaceAll(item, "\n", "\n    "))
	}
}

func printGroup(w io.Writer, g mover.GroupStatus) {
	phase, lag := g.Phase, "-"
	if g.Progress > 0 && g.Progress < 1 {
		phase += fmt.Sprintf(" %.0f%%", 100*g.Progress)
	}
	if g.SecondsLeft > 0 {
		phase += fmt.Sprintf(", %v left", time.Duration(g.SecondsLeft)*time.Second)
	}
	if g.Paused {
		phase += " (paused)"
	}
	if g.LagMS != nil {
		lag = fmt.Sprintf("%.0f ms", *g.LagMS)
	}
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", g.Name, g.Owner, cmp.Or(g.Store, g.LastStore+"?"), cmp.Or(g.Peer, "-"),
		unlessZero("%d", g.Epoch), phase, lag, unlessZero("%.0f ms", g.LastStallMS), g.Detail)
}

func printStore(w io.Writer, s Store) {
	if s.External {
		role := node.Primary
		if s.Primary == "" {
			role = Down
		}
		fmt.Fprintf(w, "%s\t%s (external)\t%s\t-\t-\t-\n", s.Name, s.Primary, role)
	}
	for _, n := range s.Nodes {
		behind := "-"
		if n.Role == node.Standby {
			behind = fmt.Sprintf("%d kB", n.LagBytes/1000)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", s.Name, n.Name, n.Role, unlessZero("%d", n.Term), behind, unlessZero("%d", n.PID))
	}
}

func unlessZero[T comparable](format string, value T) string {
	if value == *new(T) {
		return "-"
	}
	return fmt.Sprintf(format, value)
}
