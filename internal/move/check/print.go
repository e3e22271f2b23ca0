package check

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// A summary fits a screen of this size, of which blockers may take most.
const (
	screenWidth, screenRows = 120, 40
	bordersShown            = 2
	mostSections            = 3
	fewestRows              = 7  // for each section
	frameRows               = 14 // for all but the findings
	costliestShown          = 3  // before other kinds get their turn
)

// Print writes what blocks and what costs most, in a screen.
func (r *Report) Print(w io.Writer) {
	borders := r.Borders[:min(len(r.Borders), bordersShown)]
	r.printHead(w, borders)
	shown := [][]Finding{r.With(BlocksMove), r.With(BlocksFlip), r.With(NoEstimate), hotFindings(r.Hot), r.With(Costs)}
	shown = slices.DeleteFunc(shown, func(alike []Finding) bool { return len(alike) == 0 })
	shown = shown[:min(len(shown), mostSections)]
	rows := screenRows - frameRows - len(borders)
	for i, alike := range shown {
		rows -= printSome(w, alike, rows-fewestRows*(len(shown)-1-i))
	}
	if len(r.Findings)+len(r.Hot) > 0 {
		fmt.Fprintln(w, "\n--all prints every finding in full.")
	}
}

// PrintAll writes every finding in full.
func (r *Report) PrintAll(w io.Writer) {
	r.printHead(w, r.Borders)
	for _, v := range verdicts {
		printEach(w, r.With(v))
	}
	printEach(w, hotFindings(r.Hot))
}

func printEach(w io.Writer, findings []Finding) {
	if len(findings) > 0 {
		fmt.Fprint(w, heading(findings))
	}
	for _, f := range findings {
		f.headline = ""
		fmt.Fprintf(w, "  %s\n", f)
	}
}

func (r *Report) printHead(w io.Writer, borders []Border) {
	move, flip := len(r.With(BlocksMove)), len(r.With(BlocksFlip))
	switch {
	case move > 0:
		fmt.Fprintf(w, "Group %s cannot move from store %s to store %s yet.\n", r.Group, r.From, r.To)
	case flip > 0:
		fmt.Fprintf(w, "Group %s can be copied from store %s to store %s, but cannot flip yet.\n", r.Group, r.From, r.To)
	default:
		fmt.Fprintf(w, "Group %s can move from store %s to store %s.\n", r.Group, r.From, r.To)
	}
	if len(r.Findings) == 0 {
		fmt.Fprintln(w, "Nothing crosses the border.")
	} else {
		fmt.Fprintf(w, "Findings: %d block the move, %d block the flip, %d have no estimate, %d are kept at a cost, %d are kept.\n",
			move, flip, len(r.With(NoEstimate)), len(r.With(Costs)), len(r.With(Kept)))
	}
	e := r.Estimate
	fmt.Fprintf(w, "Its %d tables have about %d rows. The copy needs %s on each node of %s, and about %s to %s.\n",
		e.Tables, e.Rows, size(e.DiskBytes), r.To, duration(e.MinSeconds), duration(e.MaxSeconds))
	for _, b := range borders {
		fmt.Fprintln(w, b)
	}
}

// printSome writes the first findings and then one of each other kind, as far as the rows allow, and counts the rest.
// It returns the rows that it has used.
func printSome(w io.Writer, findings []Finding, rows int) (used int) {
	turns, ofKind := make([]int, len(findings)), map[string]int{}
	order := make([]int, len(findings))
	for i, f := range findings {
		if order[i] = i; i >= costliestShown {
			turns[i] = ofKind[f.Kind]
		}
		ofKind[f.Kind]++
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(turns[a], turns[b]) })
	texts := make([]string, len(findings))
	for _, i := range order {
		text := fmt.Sprintf("  %s\n", findings[i])
		if used > 0 && used+height(text) > rows {
			break
		}
		texts[i], used = text, used+height(text)
		ofKind[findings[i].Kind]--
	}
	fmt.Fprint(w, heading(findings), strings.Join(texts, ""))
	var rest []string
	for _, kind := range slices.Sorted(maps.Keys(ofKind)) {
		if ofKind[kind] > 0 {
			rest = append(rest, fmt.Sprintf("%s %d", kind, ofKind[kind]))
		}
	}
	if rest != nil {
		fmt.Fprintf(w, "  Not shown: %s.\n", strings.Join(rest, ", "))
	}
	return used
}

func heading(alike []Finding) string {
	return fmt.Sprintf("\n%s (%d)\n", strings.ToUpper(string(alike[0].Verdict)), len(alike))
}

// height is how many rows of the screen a text takes.
func height(text string) (rows int) {
	for line := range strings.Lines(text) {
		rows += 1 + (utf8.RuneCountInString(line)-1)/screenWidth
	}
	return rows
}

func size(bytes int64) string {
	if bytes >= 10<<30 {
		return fmt.Sprintf("%d GiB", bytes>>30)
	}
	return fmt.Sprintf("%d MiB", max(bytes>>20, 1))
}

func duration(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }
