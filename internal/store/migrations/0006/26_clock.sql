DROP FUNCTION IF EXISTS cleave.set_time(text, timestamptz), cleave.shared(text);
