package clock

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAKindThatOftenLocksItsRowGuessesInACrowd(t *testing.T) {
	var h habit
	play := func(count, lockEvery int) (guesses int) {
		for i := range count {
			if h.guessesInACrowd() {
				guesses++
			}
			h.noteDeferring(i%lockEvery == 0)
		}
		return guesses
	}
	assert.Zero(t, play(5000, 50), "a sale with a few lockers")
	play(20, 2)
	assert.Equal(t, 5000, play(5000, 3), "a mix")
	assert.Less(t, play(5000, 50), 200, "a sale after it")
}
