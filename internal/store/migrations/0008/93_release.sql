CREATE TABLE cleave.dismissals ();
