// How copies come to a host: by request, or from its own disk at start. The calls block.
#pragma once

#include "host/copies.h"

namespace ccr::host {

// Lets this host's spare witnesses of that workload go, if the host's Custody agrees.
void make_room_for_witness(Services& services, Copies& copies, const control::Admission& admission);

// As control::Handler::admit.
Result<> admit(Services& services, Copies& copies, const control::Admission& admission,
               const std::function<bool()>& caller_gone);

// After Copy::close_for_image: until nothing of that copy writes the image.
void await_closed(Copies& copies, const CopyRef& old, image::Image& image);

// R8, R12: gives the folders and programs on disk to the host's Custody and Programs, which look after them
// from then on. Returns once each witness has been tried.
void take_stock(Services& services, Copies& copies);

// As control::Handler::salvage.
Result<control::CopyReport> salvage(Services& services, Copies& copies, protocol::CopyId id, bool keep);

// A new workload, whose empty image `seed` fills in place of ccr_on_start.
using Seed = std::function<Result<protocol::Streams>(const std::shared_ptr<image::Image>&,
                                                     protocol::Datagrams& published)>;
Result<> admit_seeded(Services& services, Copies& copies, const control::Admission& admission,
                      const Seed& seed);

}  // namespace ccr::host
