// The parts of streams that are no templates: how one is built and destroyed, and how it reads text.
// Compiled with -fno-access-control, since the originals are members and friends.
#include <cxxabi.h>

#include <algorithm>
#include <istream>
#include <string>

#include "library/replace.h"

namespace ccr::library {
namespace {

using std::ios_base;
using Traits = std::char_traits<char>;

// The only pointer that an ios_base has into itself.
void follow_move(ios_base* stream, const ios_base* from, ios_base* to) {
  if (stream->_M_word == from->_M_local_word) stream->_M_word = to->_M_local_word;
}

// Runs `read` by the standard's rules for sentries and exceptions, and returns the state that it gives.
template <typename Read>
ios_base::iostate extract(std::istream& in, bool keep_spaces, Read read) {
  if (const std::istream::sentry ready(in, keep_spaces); ready) {
    try {
      return read(*in.rdbuf());
    } catch (const __cxxabiv1::__forced_unwind&) {  // of a cancelled thread
      in._M_setstate(ios_base::badbit);
      throw;
    } catch (...) {
      in._M_setstate(ios_base::badbit);  // throws it on, if the stream asks for that
    }
  }
  return ios_base::goodbit;
}

std::istream& finish(std::istream& in, ios_base::iostate state, std::streamsize count) {
  if (count == 0) state |= ios_base::failbit;
  if (state != ios_base::goodbit) in.setstate(state);
  return in;
}

// Passes `take` up to `limit` characters, as far as the first that `find` stops at. Returns the next, unread.
template <typename Find, typename Take>
int read_until(std::streambuf& buffer, size_t limit, Find find, Take take) {
  for (;;) {
    const int next = buffer.sgetc();
    if (next == Traits::eof() || limit == 0) return next;
    const char single = Traits::to_char_type(next);
    const size_t ready = std::min<size_t>(buffer.egptr() - buffer.gptr(), limit);
    const char* const first = ready == 0 ? &single : buffer.gptr();  // it need not have a buffer
    const size_t size = find(first, first + std::max<size_t>(ready, 1)) - first;
    if (size == 0) return next;
    take(first, size);
    limit -= size;
    ready == 0 ? void(buffer.sbumpc()) : buffer.__safe_gbump(static_cast<std::streamsize>(size));
  }
}

// Reads a line of up to `limit` characters, and its delimiter. `count` rises by all that is read.
template <typename Take>
ios_base::iostate read_line(std::streambuf& buffer, size_t limit, char delimiter, std::streamsize& count,
                            Take take) {
  const auto find = [delimiter](const char* first, const char* end) {
    const char* const found = Traits::find(first, end - first, delimiter);
    return found != nullptr ? found : end;
  };
  const int next = read_until(buffer, limit, find, [&](const char* text, size_t size) {
    take(text, size);
    count += static_cast<std::streamsize>(size);
  });
  if (next == Traits::eof()) return ios_base::eofbit;
  if (next != Traits::to_int_type(delimiter)) return ios_base::failbit;
  buffer.sbumpc();
  ++count;
  return ios_base::goodbit;
}

}  // namespace

CCR_REPLACE_SYMBOL(_ZNSt6localeC1Ev, void, locale_make, (std::locale * locale)) {
  real_locale_make(OnStack(locale).get());
}

CCR_REPLACE_SYMBOL(_ZNSt6localeC1ERKS_, void, locale_copy, (std::locale * locale, const std::locale& other)) {
  real_locale_copy(OnStack(locale).get(), other);
}

CCR_REPLACE_SYMBOL(_ZNSt6localeaSERKS_, std::locale*, locale_assign,
                   (std::locale * locale, const std::locale& other)) {
  real_locale_assign(OnStack(locale).get(), other);
  return locale;
}

CCR_REPLACE_SYMBOL(_ZNSt8ios_baseC2Ev, void, stream_make, (ios_base * stream)) {
  if (!may_be_state(stream)) return real_stream_make(stream);
  OnStack copy(stream);
  real_stream_make(copy.get());
  follow_move(copy.get(), copy.get(), stream);
}

CCR_REPLACE_SYMBOL(_ZNSt8ios_base7_M_initEv, void, stream_init, (ios_base * stream)) {
  if (!may_be_state(stream)) return real_stream_init(stream);
  real_stream_init(OnStack(stream).get());
}

CCR_REPLACE_SYMBOL(_ZNSt8ios_baseD2Ev, void, stream_destroy, (ios_base * stream)) {
  // A callback is given the stream's address.
  if (!may_be_state(stream) || stream->_M_callbacks != nullptr) return real_stream_destroy(stream);
  OnStack copy(stream);
  follow_move(copy.get(), stream, copy.get());
  real_stream_destroy(copy.get());
}

CCR_REPLACE_SYMBOL(
    _ZSt7getlineIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EES4_,
    std::istream&, get_line, (std::istream & in, std::string& line, char delimiter)) {
  std::streamsize count = 0;
  const ios_base::iostate state = extract(in, true, [&](std::streambuf& buffer) {
    line.clear();
    return read_line(buffer, line.max_size(), delimiter, count,
                     [&](const char* text, size_t size) { line.append(text, size); });
  });
  return finish(in, state, count);
}

CCR_REPLACE_SYMBOL(_ZNSi7getlineEPclc, std::istream&, get_line_into_array,
                   (std::istream & in, char* to, std::streamsize room, char delimiter)) {
  in._M_gcount = 0;
  const ios_base::iostate state = extract(in, true, [&](std::streambuf& buffer) {
    return read_line(buffer, room > 0 ? room - 1 : 0, delimiter, in._M_gcount,
                     [&](const char* text, size_t size) { to = std::copy_n(text, size, to); });
  });
  if (room > 0) *to = '\0';
  return finish(in, state, in._M_gcount);
}

CCR_REPLACE_SYMBOL(
    _ZStrsIcSt11char_traitsIcESaIcEERSt13basic_istreamIT_T0_ES7_RNSt7__cxx1112basic_stringIS4_S5_T1_EE,
    std::istream&, get_word, (std::istream & in, std::string& word)) {
  std::streamsize count = 0;
  const ios_base::iostate state = extract(in, false, [&](std::streambuf& buffer) {
    word.clear();
    const size_t limit = in.width() > 0 ? in.width() : word.max_size();
    const auto& classes = std::use_facet<std::ctype<char>>(in._M_getloc());
    const auto find = [&](const char* first, const char* end) {
      return classes.scan_is(std::ctype_base::space, first, end);
    };
    const int next = read_until(buffer, limit, find, [&](const char* text, size_t size) {
      word.append(text, size);
      count += static_cast<std::streamsize>(size);
    });
    in.width(0);
    return next == Traits::eof() && word.size() < limit ? ios_base::eofbit : ios_base::goodbit;
  });
  return finish(in, state, count);
}

}  // namespace ccr::library
