CREATE TABLE cleave.tripwire ();
