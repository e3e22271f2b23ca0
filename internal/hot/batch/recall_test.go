package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"cleave/internal/hot/shape"
)

func TestARehearsalStandsUntilItsRowMayHaveBeenRecalled(t *testing.T) {
	t.Parallel()
	name := func(table, key string) string { return shape.RowName("west", table, [][]byte{[]byte(key)}) }
	rows := []string{name("stock", "a"), name("stock", "b"), name("seats", "a")}
	var log recallLog
	l, count, began := &listener{heard: map[string]time.Time{}}, 0, time.Unix(1e9, 0)
	standing := func(after time.Duration) (names []string) {
		for _, row := range rows {
			if l.stands(row, began, began.Add(after)) {
				names = append(names, row)
			}
		}
		return names
	}
	hear := func(names ...string) []string {
		log.add(names)
		news, _ := log.since(count)
		l.take(began.Add(time.Millisecond), news, count)
		count = news.Count
		return standing(time.Millisecond)
	}
	assert.Equal(t, rows, hear())
	assert.Empty(t, standing(3*recallWait), "the queue has been silent")
	assert.Equal(t, rows[1:], hear(rows[0]))
	assert.Equal(t, rows[2:], hear(shape.TableOfRow(rows[0])))
	log.add(make([]string, 2*keptRecalls))
	assert.Empty(t, hear(), "it has missed some")
}
